#!/usr/bin/env python3
"""upgrade-7: while one node of five is dead, another is drained and restarted. It keeps copies that their groups have dropped, reads
from them, and so stays unready and gives partial answers. CONTROL=1 restarts it without the drain. Uses PORT to PORT+24; about 70 s."""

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
for i in everyone:
    start(names[i], i, "--create", peers=everyone)
need(until(lambda: healthy(*everyone), 60), "no cluster")
dead, drained = next(g for g in status(0)["groups"] if g["name"] == "shard 0")["replicas"][:2]
slot, other = names.index(drained), next(i for i in everyone if names[i] not in (dead, drained))


def send(seq):
    batch = {"source": "probe", "run": "r", "seq": seq, "flows": [{"time": stamp(time.time()), "src": "10.0.0.1:5", "dst": "10.0.0.2:80"}] * 100}
    need(until(lambda: http(other, "/v1/flows", batch)[0] == 200, 40), "a batch was not acknowledged")


def answer(slot):
    a = http(slot, "/v1/hops")[1]
    return {k: a.get(k) for k in ("flows", "stale", "partial")}


send(1)
stop(dead, sig=signal.SIGKILL)
time.sleep(7)
if not CONTROL:
    need(http(other, "/v1/nodes", {"name": drained, "action": "drain"})[0] == 200, "the drain was refused")
time.sleep(8)
stop(drained)
time.sleep(5)
start(drained, slot, "--create", peers=everyone)
ready = until(lambda: http(slot, "/readyz")[0] == 200, 30)
send(2)
time.sleep(8)
need(answer(other) == {"flows": 200, "stale": False, "partial": False}, "another node answers %s" % answer(other))
print(drained, "says", status(slot)["problems"], "\nand answers", answer(slot), "\n" + names[other], "says", status(other)["problems"])
if ready and answer(slot) == answer(other):
    end(0, drained + " is ready, and answers as the others do")
end(1, "%s is %s 40 s after its restart, though every group has a leader" % (drained, "behind" if ready else "not ready"))
