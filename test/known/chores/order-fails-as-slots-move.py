#!/usr/bin/env python3
"""chores-3: `sources declare` and `sources retire` fail in a healthy cluster, if the probe's slot is moving to a node that was just added.
CONTROL=1: no node is added. Exit 1: the bug shows; 0: it does not; 2: the harness failed."""

import collections
import json
import os
import random
import shutil
import subprocess
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request

NEW, OLD = os.environ["LEASEMAP"], os.environ.get("LEASEMAP_OLD")
PORT, CONTROL = int(os.environ["PORT"]), os.environ.get("CONTROL") == "1"
TMP, nodes, children, T0 = tempfile.mkdtemp(), {}, [], time.time()


def say(*a):
    print("%6.1f" % (time.time() - T0), *a, flush=True)


def ts(t):
    ms = int(round(t * 1000))
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(ms // 1000)) + ".%03dZ" % (ms % 1000)


def addr(i):
    return "127.0.0.1:%d" % (PORT + i)


def peer(i):
    return "127.0.0.1:%d" % (PORT + 50 + i)


def serve(i, *flags, program=NEW, folder="n", peers=(0, 1, 2)):
    command = [program, "serve", "--data", "%s/%s%d" % (TMP, folder, i), "--name", "n%d" % i, "--listen", addr(i), "--peer-listen", peer(i)]
    nodes[i] = subprocess.Popen([*command, "--peers", ",".join(map(peer, peers)), *flags], stderr=open("%s/%s%d.log" % (TMP, folder, i), "a"))


def cli(*args, program=NEW, to=None, timeout=120):
    where = [] if args[0] == "restore" else ["--to", ",".join(map(addr, nodes if to is None else to))]
    r = subprocess.run([program, *map(str, args), *where], capture_output=True, text=True, timeout=timeout)
    return r.returncode, (r.stdout + r.stderr).strip()


def http(i, path, body=None, timeout=10):
    data = None if body is None else json.dumps(body).encode()
    try:
        r = urllib.request.urlopen("http://" + addr(i) + path, data, timeout)
        return r.status, json.loads(r.read() or "{}")
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode()
    except Exception as e:
        return 0, repr(e)


def call(path, body=None, node=None, seconds=40):
    deadline = time.time() + seconds
    while time.time() < deadline:
        code, answer = http(random.choice(list(nodes) or [0]) if node is None else node, path, body)
        if code in (200, 202):
            return answer
        if code not in (0, 429, 503):
            raise RuntimeError((path, code, answer))
        time.sleep(0.2)
    raise TimeoutError((path, code, answer))


def until(test, seconds=60):
    deadline = time.time() + seconds
    while time.time() < deadline:
        if got := test():
            return got
        time.sleep(0.25)
    raise TimeoutError("waited %d s" % seconds)


def healthy(seconds=60):
    until(lambda: all((a := http(i, "/v1/status"))[0] == 200 and a[1]["healthy"] for i in list(nodes)), seconds)


def found(*flags, program=NEW, n=3, folder="n"):
    for i in range(n):
        serve(i, "--create", *flags, program=program, peers=range(n), folder=folder)
    cli("init", program=program)  # An earlier release needs none.
    healthy()


def restore(file, folder, n=3):
    for i in range(n):
        r = cli("restore", file, "--data", "%s/%s%d" % (TMP, folder, i), "--name", "n%d" % i, "--founders", ",".join("n%d=%s" % (k, peer(k)) for k in range(n)))
        assert r[0] == 0, r
    for i in range(n):
        serve(i, folder=folder)
    healthy()


def flows(seq, before, *records, source="probe", run="r", **more):
    return call("/v1/flows", dict(source=source, run=run, seq=seq, complete_before=ts(before), flows=records, **more))


def codes(a):
    return [w["code"] for w in a["warnings"]]


def main(test, bug="", fine=""):
    try:
        code = int(bool(test()))
    except BaseException:
        traceback.print_exc()
        code = 2
    for p in [*children, *nodes.values()]:
        p.kill()
        p.wait()
    shutil.rmtree(TMP, True)
    print(["PASS: " + fine, "BUG: " + bug, "HARNESS FAILED"][code], flush=True)
    os._exit(code)


def test():
    found()
    failed, done, count = [], threading.Event(), collections.Counter()

    def work(k):
        for i in range(3000):
            action = ["declare", "retire"][i % 2]
            code, text = cli("sources", action, "probe-%d-%d" % (k, i // 2), "--kind", "flows", to=[0, 1, 2])
            count[code] += 1
            if code and "not_found" not in text:
                failed.append((action, text))
            if done.is_set():
                return

    workers = [threading.Thread(target=work, args=(k,)) for k in range(8)]
    for w in workers:
        w.start()
    for i in range(3, 7):
        if not CONTROL and not failed:
            serve(i)
        time.sleep(0 if failed else 10)
    done.set()
    for w in workers:
        w.join()
    say("exit codes:", dict(count), "healthy:", call("/v1/status", node=0)["healthy"], failed[:1])
    return failed


main(test, "orders about probes failed", "every order was carried out")
