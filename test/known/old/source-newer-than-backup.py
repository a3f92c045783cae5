#!/usr/bin/env python3
"""old-1: a lease source that began after the backup returns over 30 s after the restore, and its flows are final as unattributed.
CONTROL=1: it is declared at the restored cluster.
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


def test():
    T, X, DB = int(time.time()) // 10 * 10 - 300, "10.0.0.7", "10.0.0.9"
    start("old", "up", "--outage-pause", "1s")
    db, cart = acquire(T, DB, "checkout"), acquire(T + 20, X, "cart")
    leases("sched", T + 10, db)
    flows("a", 1, T + 10, flow(T + 5, DB, DB))
    final(T, T + 10)
    cli("backup", TMP + "/b.tar")
    leases("newer", T + 10, cart)
    stop()
    start("new", "restore", TMP + "/b.tar")
    if CONTROL:
        order = dict(name="newer", kind="leases", action="declare")
        call("/v1/sources", dict(order, ticket=call("/v1/tickets", dict(source=order))["ticket"]))
    leases("sched", T + 50, db, listed=leases("sched", T + 10)["restored_at"])
    flows("b", 1, T + 50, flow(T + 45, X, DB))
    time.sleep(45)
    leases("newer", T + 50, cart)
    a = final(T + 40, T + 50)
    print("final:", rows(a), codes(a))
    return rows(a) != [("cart", "checkout", 1)]


main(test, "the flow is final with no owner", "the flow is cart's")
