#!/usr/bin/env python3
"""join-1: a lease source names no run, and its `last` has no time. A delayed copy of that ends it again, and the previous tenant is final.
CONTROL=1: the source names its runs.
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


def until(test, seconds=60):
    deadline = time.time() + seconds
    while time.time() < deadline:
        if got := test():
            return got
        time.sleep(0.25)
    raise TimeoutError("waited %d s" % seconds)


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


def final(start, end, more="", seconds=60):
    return until(lambda: (a := edges(start, end, more)) and all(w["state"] == "final" for w in a["windows"]) and a, seconds)


def rows(a, key="edges"):
    return [(e["caller"], e["callee"], e["flows"]) for e in a[key]]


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
    first, second = (dict(run="1"), dict(run="2")) if CONTROL else ({}, {})
    start("c", "up")
    leases("sched", T + 10, acquire(T, DB, "checkout"), acquire(T, X, "cart"), **first)
    end = dict(source="sched", last=True, **first)
    call("/v1/leases", end)
    leases("sched", T + 20, **second)
    call("/v1/leases", end)  # The copy, as from a node that was paused.
    flows("a", 1, T + 50, flow(T + 45, X, DB))
    time.sleep(5)
    leases("sched", T + 50, acquire(T + 30, X, "search"), **second)
    got = rows(final(T + 40, T + 50))
    print("final:", got)
    return got != [("search", "checkout", 1)]


main(test, "the previous tenant is final", "the caller is search")
