#!/usr/bin/env python3
"""upgrade-9: one node crashes while copies are moving to a fourth. A healthy node goes on reading a copy that its group has dropped,
and all its answers lack that shard's new flows. CONTROL=1 kills the node after the moves have ended. Uses PORT to PORT+23; up to 4 minutes."""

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


names, seq = "abcd", 0
for i in range(3):
    start(names[i], i, "--create")
need(until(lambda: healthy(0, 1, 2), 60), "no cluster")
now = time.time()
events = [{"kind": "acquire", "time": stamp(now), "address": "10.0.0.%d" % i, "workload": "w%d" % i, "service": "s%d" % i} for i in range(60)]
need(until(lambda: http(0, "/v1/leases", {"source": "s", "events": events})[0] == 200, 20), "no leases")


def send(slot):
    global seq
    seq += 1
    batch = {
        "source": "probe",
        "run": "r",
        "seq": seq,
        "flows": [{"time": stamp(time.time()), "src": "10.0.0.%d:5" % i, "dst": "10.0.0.1:80"} for i in range(60)],
    }
    need(until(lambda: http(slot, "/v1/flows", batch)[0] == 200, 40), "a batch was not acknowledged")


def answers(slots):
    all = {names[s]: http(s, "/v1/hops?since=10m")[1] for s in slots}
    return {n: (a.get("flows"), "stale" if a.get("stale") else "", "partial" if a.get("partial") else "") for n, a in all.items()}


def copies():
    return {n["name"]: n["copies"] for n in status(1)["nodes"]}


start("d", 3)
for attempt in range(1, 4 if CONTROL else 13):
    before = copies()
    if CONTROL:
        time.sleep(10)
    else:  # Until a node has just given a copy away.
        deadline = time.time() + 10
        while time.time() < deadline and copies().get("d", 0) < 2 + attempt % 4:
            time.sleep(0.01)
        time.sleep(0.05 * (attempt % 7))
    stop("a", sig=signal.SIGKILL)
    time.sleep(5)
    send(1)

    def good():
        return all(a == (60 * seq, "", "") for a in answers((1, 2, 3)).values())

    if not until(good, 6) and not until(good, 30):
        got = answers((1, 2, 3))
        for slot in (1, 2, 3):
            print(names[slot], got[names[slot]], "readyz", http(slot, "/readyz")[0], status(slot)["problems"])
        need((60 * seq, "", "") in got.values(), "no node has the right answer")
        end(1, "attempt %d: 40 s after one node's crash, a healthy node still lacks flows; %d were acknowledged" % (attempt, 60 * seq))
    start("a", 0)
    need(until(lambda: healthy(0, 1, 2, 3), 60), "a did not come back")
    need(run("nodes", "drain", "d", "--to", addr(1))[0] == 0 and run("nodes", "resume", "d", "--to", addr(1))[0] == 0, "d was not drained")
end(0, "every node had all flows after each crash")
