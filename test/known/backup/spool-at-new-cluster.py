#!/usr/bin/env python3
"""backup-13: the first probe at a new cluster shows no sign of an earlier one, so another's spool comes after its window has closed.
CONTROL=1: the first probe goes on with a run that the earlier cluster had.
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


def acquire(t, address, service, **more):
    return dict(kind="acquire", time=ts(t), address=address, workload=service + "-1", service=service, **more)


def leases(source, before, *events, **more):
    return call("/v1/leases", dict(source=source, complete_before=ts(before), events=events, **more))


def flow(t, src, dst, port=80):
    return dict(time=ts(t), src=src + ":5000", dst="%s:%d" % (dst, port))


def flows(run, seq, before, *list, source="probe", **more):
    return call("/v1/flows", dict(source=source, run=run, seq=seq, complete_before=ts(before), flows=list, **more))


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
    T, X, DB = int(time.time()) // 10 * 10 - 120, "10.0.0.7", "10.0.0.9"
    start("new", "up")
    leases("sched", time.time(), acquire(T, DB, "checkout"), acquire(T, X, "cart"))
    flows("a", 70 if CONTROL else 1, time.time(), flow(time.time() - 1, X, DB), source="first", clock=ts(time.time() + 0.5))
    time.sleep(15)
    answer = flows("b", 70, T + 10, flow(T + 1, X, DB), source="spooled", clock=ts(time.time() + 0.5))
    print("the spooled batch gets", answer)
    return answer["status"] == "late"


main(test, "the spooled flows are in no total", "they count")
