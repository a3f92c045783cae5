#!/usr/bin/env python3
"""join-2: a lease source names no run. A delayed copy of its `relist` brings it back after its `last`, and nothing settles.
CONTROL=1: the source names its run.
Exit 1: the bug shows; 0: it does not; 2: the harness failed."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request

BIN, PORT, CONTROL = os.environ["LEASEMAP"], int(os.environ.get("PORT", 26000)), os.environ.get("CONTROL") == "1"
TMP, clusters, children = tempfile.mkdtemp(), [], []


def ts(t):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))


def run(*args, check=True):
    r = subprocess.run([BIN, *map(str, args)], capture_output=True, text=True, timeout=180)
    if check and r.returncode:
        raise RuntimeError((args, r.stdout, r.stderr))
    return r


def cli(*args, node=0, **k):
    return run(*args, "--to", "127.0.0.1:%d" % (PORT + node), **k)


def start(name, *command):
    clusters.append(TMP + "/" + name)
    return run(*command, "--dir", clusters[-1], "--port", PORT)


def call(path, body=None, node=0):
    for _ in range(150):
        try:
            data = None if body is None else json.dumps(body).encode()
            return json.loads(urllib.request.urlopen("http://127.0.0.1:%d%s" % (PORT + node, path), data, 30).read() or "{}")
        except urllib.error.HTTPError as e:
            if e.code not in (429, 503):
                raise RuntimeError((path, e.code, e.read()))
        time.sleep(0.2)
    raise TimeoutError(path)


def acquire(t, address, service, **more):
    return dict(kind="acquire", time=ts(t), address=address, workload=service + "-1", service=service, **more)


def leases(source, before, *events, **more):
    return call("/v1/leases", dict(source=source, complete_before=ts(before), events=events, **more))


def flow(t, src, dst, port=80):
    return dict(time=ts(t), src=src + ":5000", dst="%s:%d" % (dst, port))


def flows(run, seq, before, *list, source="probe", **more):
    return call("/v1/flows", dict(source=source, run=run, seq=seq, complete_before=ts(before), flows=list, **more))


def edges(start, end, more="", node=0):
    return call("/v1/edges?limit=0&from=%s&to=%s%s" % (ts(start), ts(end), more), node=node)


def main(test, bug, fine):
    try:
        code = int(bool(test()))
    except Exception:
        traceback.print_exc()
        code = 2
    for child in children:
        child.kill()
        child.wait()
    for folder in clusters:
        run("down", "--dir", folder, check=False)
    shutil.rmtree(TMP, True)
    print(["PASS: " + fine, "BUG: " + bug, "HARNESS FAILED"][code])
    sys.exit(code)


def test():
    T, X, DB = int(time.time()) // 10 * 10 - 300, "10.0.0.7", "10.0.0.9"
    named = dict(run="1") if CONTROL else {}
    start("c", "up")
    relist = dict(source="sched", relist=True, **named)
    due = call("/v1/leases", relist)["restored_at"]
    leases("sched", T + 10, acquire(T, DB, "checkout"), acquire(T, X, "cart"), listed=due, last=True, **named)
    call("/v1/leases", relist)  # The copy, as from a node that was paused.
    flows("a", 1, T + 50, flow(T + 45, X, DB))
    time.sleep(15)
    print(cli("sources", check=False).stdout)
    return any(w["state"] == "open" for w in edges(T + 40, T + 50)["windows"])


main(test, "the ended source holds settling", "settling goes on")
