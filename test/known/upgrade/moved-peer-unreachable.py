#!/usr/bin/env python3
"""upgrade-11: a drained node never learns that another node has a new peer address, and refuses the flows of that node's log.
CONTROL=1 restarts the other node at its old address. Uses PORT to PORT+29; about 60 s."""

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


names, everyone = "abcdefg", range(7)
for i in everyone:
    start(names[i], i, "--create", peers=everyone)
need(until(lambda: healthy(*everyone), 60), "no cluster")
voters = status(0)["groups"][0]["replicas"]
drained, moved = [i for i in everyone if names[i] not in voters]
time.sleep(5)
need(run("nodes", "drain", names[drained], "--to", addr(0))[0] == 0, "the drain failed")
time.sleep(3)
stop(names[moved])
slot = moved if CONTROL else 9
start(names[moved], slot)
need(until(lambda: healthy(0, slot), 60), "the restarted node is not healthy")


def refused(slot):
    flows = [{"time": stamp(time.time()), "src": "10.0.0.1:5", "dst": "10.0.0.2:80"}]
    replies = [http(slot, "/v1/flows", {"source": "probe-%d" % n, "run": "%f" % time.time(), "seq": 1, "flows": flows}) for n in range(30)]
    return [r for r in replies if r[0] != 200]


time.sleep(10)
if until(lambda: not refused(drained), 25):
    end(0, "the drained node takes every probe's flows")
need(not refused(0), "another node refuses too")
bad, s = refused(drained), status(drained)
print(bad[:1], "\nits status: healthy", s["healthy"], s["problems"], s["troubles"], "readyz", http(drained, "/readyz")[0])
end(1, "over 35 s after the move, the drained node refuses %d of 30 probes that another node takes" % len(bad))
