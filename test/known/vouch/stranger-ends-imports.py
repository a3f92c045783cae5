#!/usr/bin/env python3
"""vouch-18: a restored imports-only map keeps its leases, until at any later time a source that never met the old cluster comes.
CONTROL=1: the file is imported again first. Exit 1: the bug shows; 0: it does not; 2: the harness failed."""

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
    T, X, DB = int(time.time()) // 10 * 10 - 300, "10.0.0.7", "10.0.0.9"
    start("old", *UP)
    load("l.jsonl", json.dumps(acquire(T, X, "cart")) + "\n")
    flows("a", 1, T + 20, flow(T + 5, X, DB))
    final(T, T + 20)
    restore()
    flows("b", 1, T + 100, flow(T + 95, X, DB), watching_since=ts(T + 20))
    print("restored:", rows(final(T + 90, T + 100)))
    if CONTROL:
        cli("import", TMP + "/l.jsonl")
    now = soon()
    db = acquire(now, DB, "checkout")
    leases("new", now + 10, db, listed=leases("new", now, relist=True).get("restored_at"))
    flows("b", 2, now + 10, flow(now + 1, X, DB))
    a = final(now, now + 10)
    print("after:", rows(a), codes(a))
    return rows(a) != [("cart", "checkout", 1)]


main(test, "the imports' leases stopped counting", "they hold")
