#!/usr/bin/env python3
"""upgrade-12: each change of the roster's leader starts --rebuild-after again. CONTROL=1 restarts no node. Uses PORT to PORT+24; about 70 s."""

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


names, everyone, flags = "abcde", range(5), ["--create", "--rebuild-after", "20s"]
for i in everyone:
    start(names[i], i, *flags, peers=everyone)
need(until(lambda: healthy(*everyone), 60), "no cluster")
time.sleep(3)
stop("e", sig=signal.SIGKILL)
died = time.time()


def down():
    return any(n["name"] == "e" and n["state"] == "down" for n in status(3).get("nodes", []))


for turn in range(4):
    if until(down, 12):
        end(0, "the rebuild began after %.0f s" % (time.time() - died))
    if not CONTROL:
        leader = status(3)["groups"][0]["leader"]
        need(leader, "the roster has no leader")
        stop(leader)
        start(leader, names.index(leader), *flags, peers=everyone)
        need(until(lambda: http(names.index(leader), "/readyz")[0] == 200, 20), "the restart did not end")
print(status(3)["problems"])
end(1, "e has been dead for %.0f s, --rebuild-after is 20 s, and no rebuild has begun" % (time.time() - died))
