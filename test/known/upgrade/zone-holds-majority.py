#!/usr/bin/env python3
"""upgrade-1: three nodes in three zones survive a zone's loss; after two nodes are added to one zone, they don't.
CONTROL=1 adds the two nodes to different zones, and loses a zone of two nodes. Uses PORT to PORT+24; about 70 s."""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from datetime import datetime, timezone

LEASEMAP = os.environ["LEASEMAP"]
PORT = int(os.environ.get("PORT", 27600))
CONTROL = os.environ.get("CONTROL") == "1"
DIR, procs = tempfile.mkdtemp(prefix="leasemap-"), {}
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@atexit.register
def clean():
    stop(*procs, sig=signal.SIGKILL)
    shutil.rmtree(DIR, ignore_errors=True)


def end(code, text):
    print(["PASS", "BUG", "HARNESS FAILED"][code] + ": " + text, flush=True)
    sys.exit(code)


def crashed(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    clean()
    print("HARNESS FAILED:", repr(error), flush=True)
    os._exit(2)


sys.excepthook = crashed
signal.signal(signal.SIGTERM, lambda *_: end(2, "stopped"))


def addr(slot):
    return "127.0.0.1:%d" % (PORT + slot)


def peer(slot):
    return "127.0.0.1:%d" % (PORT + 20 + slot)


def stamp(t):
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def seconds(text):
    return datetime.fromisoformat(text[:19] + "+00:00").timestamp() if text else 0


def start(name, slot, *flags, peers=(0, 1, 2), program=LEASEMAP):
    procs[name] = subprocess.Popen(
        [
            program,
            "serve",
            "--data",
            os.path.join(DIR, name),
            "--name",
            name,
            "--listen",
            addr(slot),
            "--peer-listen",
            peer(slot),
            "--peers",
            ",".join(map(peer, peers)),
            *flags,
        ],
        stderr=open(os.path.join(DIR, name + ".log"), "a"),
    )


def stop(*names, sig=signal.SIGTERM):
    for name in names:
        procs[name].send_signal(sig)
    for name in names:
        procs.pop(name).wait()


def http(slot, path, body=None):
    request = urllib.request.Request("http://" + addr(slot) + path, None if body is None else json.dumps(body).encode())
    try:
        with opener.open(request, timeout=8) as r:
            return r.status, json.load(r)
    except urllib.error.HTTPError as e:
        return e.code, json.load(e)
    except OSError as e:
        return 0, {"error": str(e)}


def until(test, limit):
    deadline = time.time() + limit
    while not test():
        if time.time() > deadline:
            return False
        time.sleep(0.2)
    return True


def status(slot):
    return http(slot, "/v1/status")[1]


def healthy(*slots):
    return all(status(s).get("healthy") for s in slots)


def need(ok, what):
    if not ok:
        end(2, what)


def run(*args, program=LEASEMAP, limit=90):
    r = subprocess.run([program, *args], capture_output=True, text=True, timeout=limit)
    return r.returncode, (r.stdout + r.stderr).strip()


names = ["a", "b", "c", "d", "e"]
zones = ["east", "west", "north", "east", "west" if CONTROL else "east"]
for i in range(3):
    start(names[i], i, "--create", "--zone", zones[i], "--rebuild-after", "10s")
need(until(lambda: healthy(0, 1, 2), 60), "no cluster")
for i in (3, 4):
    start(names[i], i, "--zone", zones[i], "--rebuild-after", "10s")
need(until(lambda: healthy(*range(5)) and len(status(1)["nodes"]) == 5, 60), "the cluster did not grow")
time.sleep(15)  # Every move ends.
s = status(1)
need(s["healthy"], "not healthy before the fault")
print("troubles:", s["troubles"], "warnings:", [w["code"] for w in s["warnings"]])
for g in s["groups"][:3]:
    print(g["name"], "is on", [n + "/" + zones[names.index(n)] for n in g["replicas"]])


def lease():
    now = time.time()
    event = {"kind": "acquire", "time": stamp(now), "address": "10.0.0.1", "workload": "w%f" % now, "service": "cart"}
    return http(1, "/v1/leases", {"source": "scheduler", "events": [event]})


need(lease()[0] == 200, "no lease was taken before the fault")
stop(*[n for n, z in zip(names, zones) if z == "east"], sig=signal.SIGKILL)
if until(lambda: lease()[0] == 200, 45):
    end(0, "leases are taken after the loss of zone east")
print(lease()[1], status(1)["problems"], sep="\n")
print(run("nodes", "remove", "a", "--to", addr(1)))
end(1, "45 s after one zone of three was lost, control and the roster have no leader and every lease is refused")
