#!/usr/bin/env python3
"""vouch-10: an agent of 0.4.0 that leaves one source name for the second time is refused for ever, and nothing settles.
That agent is $LEASEMAP_AGENT_OLD, or is built from the history of $SRC.
CONTROL=1: this release's agent. Exit 1: the bug shows; 0: it does not; 2: the harness failed."""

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
    agent = os.environ["LEASEMAP_AGENT"] if CONTROL else os.environ["LEASEMAP_AGENT_OLD"]
    start("c", *UP)
    with open(TMP + "/machines.txt", "w") as f:
        f.write("10.0.0.7 cart\n")
    for name in "east", "west", "east", "west":
        if children:
            children[-1].terminate()
            children[-1].wait()
        children.append(subprocess.Popen([agent, "static", "--cluster", name, "--dir", TMP + "/agent", "--to", "127.0.0.1:%d" % PORT, TMP + "/machines.txt"]))
        time.sleep(6)
    time.sleep(15)
    print(cli("sources", check=False).stdout)
    print(got := whois("10.0.0.7", time.time()))
    return got[0] != "cart"


main(test, "the agent is stuck with its leases released", "the agent goes on")
