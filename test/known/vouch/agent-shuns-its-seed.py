#!/usr/bin/env python3
"""vouch-12: after a restore at the same addresses, a running agent tries only nodes that answer 421, and not its seed, for a minute.
CONTROL=1: all three nodes are its seeds. Exit 1: the bug shows; 0: it does not; 2: the harness failed."""

import calendar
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


def secs(text):
    return calendar.timegm(time.strptime(text[:19], "%Y-%m-%dT%H:%M:%S"))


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


def stop():
    run("down", "--dir", clusters[-1])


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


def until(test, seconds=60):
    deadline = time.time() + seconds
    while time.time() < deadline:
        if got := test():
            return got
        time.sleep(0.25)
    raise TimeoutError("waited %d s" % seconds)


def acquire(t, address, service, **more):
    return dict(kind="acquire", time=ts(t), address=address, workload=service + "-1", service=service, **more)


def release(t, address, service):
    return dict(kind="release", time=ts(t), address=address, workload=service + "-1")


def leases(source, before, *events, **more):
    return call("/v1/leases", dict(source=source, complete_before=ts(before), events=events, **more))


def flow(t, src, dst, port=80):
    return dict(time=ts(t), src=src + ":5000", dst="%s:%d" % (dst, port))


def flows(run, seq, before, *list, source="probe", **more):
    return call("/v1/flows", dict(source=source, run=run, seq=seq, complete_before=ts(before), flows=list, **more))


def edges(start, end, more="", node=0):
    return call("/v1/edges?limit=0&from=%s&to=%s%s" % (ts(start), ts(end), more), node=node)


def final(start, end, more="", seconds=60):
    return until(lambda: (a := edges(start, end, more)) and all(w["state"] == "final" for w in a["windows"]) and a, seconds)


def rows(a, key="edges"):
    return [(e["caller"], e["callee"], e["flows"]) for e in a[key]]


def codes(a):
    return [w["code"] for w in a["warnings"]]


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


def whois(address, t):
    a = call("/v1/whois?address=%s&at=%s" % (address, ts(t)))
    return a.get("reason") or a["service"], codes(a)


def load(name, text, check=True):
    with open(TMP + "/" + name, "w") as f:
        f.write(text)
    r = cli("import", TMP + "/" + name, check=check)
    print("import", name, r.returncode, " ".join((r.stdout + r.stderr).split())[:330])
    return r


def restore(name="new"):
    cli("backup", TMP + "/" + name + ".tar")
    stop()
    start(name, "restore", TMP + "/" + name + ".tar")


UP = ("up", "--outage-pause", "1s", "--close-delay", "1s")


def soon():
    return int(time.time()) // 10 * 10 + 10


def test():
    start("old", *UP)
    to = ",".join("127.0.0.1:%d" % (PORT + i) for i in range(3 if CONTROL else 1))
    cli("backup", TMP + "/b.tar")
    for i in range(24):
        with open("%s/m%d" % (TMP, i), "w") as f:
            f.write("10.0.0.%d cart\n" % (i + 1))
        children.append(
            subprocess.Popen(
                [os.environ["LEASEMAP_AGENT"], "static", "--source", "s%d" % i, "--dir", "%s/a%d" % (TMP, i), "--to", to, "%s/m%d" % (TMP, i)],
                stderr=subprocess.DEVNULL,
            )
        )
        time.sleep(0.13)
    time.sleep(5)
    stop()
    time.sleep(float(os.environ.get("AWAY", 5)))
    start("new", "restore", TMP + "/b.tar")
    began, back = time.time(), {}
    while len(back) < 24 and time.time() < began + 150:
        for i in range(24):
            if i not in back and whois("10.0.0.%d" % (i + 1), time.time())[0] == "cart":
                back[i] = round(time.time() - began)
        time.sleep(0.5)
    print("seconds until each agent was back:", sorted(back.values()), "never:", 24 - len(back))
    return len(back) < 24 or max(back.values()) > 30


main(test, "some agents took longer than the cluster waits for them", "all agents came at once")
