#!/usr/bin/env python3
"""upgrade-6: one node of five is dead, and recorded as out. Another is restarted, and --rebuild-after runs out while it is stopped.
It then waits for the dead one for ever. CONTROL=1 gives --rebuild-after 1h, with the same restart.
With REPLACE=1, `nodes replace` moves the dead node's copies in place of --rebuild-after. Uses PORT to PORT+25; about 80 s."""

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


names, everyone = "abcde", range(5)
REPLACE = os.environ.get("REPLACE") == "1"
flags = ["--create", "--rebuild-after", "1h" if CONTROL or REPLACE else "20s"]
for i in everyone:
    start(names[i], i, *flags, peers=everyone)
need(until(lambda: healthy(*everyone), 60), "no cluster")
time.sleep(3)
groups = status(0)["groups"]
# Neither leads the roster, whose leader times the rebuild.
dead, restarted = [n for n in next(g for g in groups if g["name"] == "flow log 0")["replicas"] if n != groups[0]["leader"]][:2]
slot, witness = names.index(restarted), next(i for i in everyone if names[i] not in (dead, restarted))

stop(dead, sig=signal.SIGKILL)
died = time.time()


def recorded(name):
    return "recorded as out" in open(os.path.join(DIR, name + ".log")).read()


need(until(lambda: all(recorded(n) for n in procs), 12), "the dead node was not recorded as out")
time.sleep(max(0, died + 15 - time.time()))
stop(restarted)
time.sleep(3)
if REPLACE and not CONTROL:
    start("f", 5, peers=everyone)
    print(run("nodes", "replace", dead, "f", "--to", addr(witness))[1])
time.sleep(7)  # As for a reboot.
start(restarted, slot, *flags, peers=everyone)


def refused():
    codes = []
    for n in range(20):
        batch = {"source": "probe-%d" % n, "run": "r", "seq": 1, "flows": [{"time": stamp(died), "src": "10.0.0.1:5", "dst": "10.0.0.2:80"}]}
        codes.append(http(witness, "/v1/flows", batch)[0])
    return sum(c not in (200, 202) for c in codes)


if until(lambda: http(slot, "/readyz")[0] == 200, 40):
    end(0, "%s is ready again, and %d of 20 probes are refused" % (restarted, refused()))
need(http(slot, "/livez")[0] == 200, "the restarted node is not running")
print(status(slot)["problems"][:1], status(witness)["problems"], sep="\n")
print(run("nodes", "remove", dead, "--to", addr(witness))[1])
end(1, "%s still waits for %s, which was recorded as out 10 s before the restart; %d of 20 probes are refused" % (restarted, dead, refused()))
