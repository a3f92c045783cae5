#!/usr/bin/env python3
"""One node is paused for 6 s, another dies, and the first resumes. Do the two live nodes take writes?
CONTROL=1 lets the paused node resume and recover before the other dies."""

import datetime
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request

BIN, PORT, CONTROL = os.environ["LEASEMAP"], int(os.environ.get("PORT", 20000)), os.environ.get("CONTROL") == "1"
d, stop, acks = tempfile.mkdtemp(), threading.Event(), []


def call(i, path, body=None):
    req = urllib.request.Request(f"http://127.0.0.1:{PORT + i}{path}", json.dumps(body).encode() if body else None)
    try:
        with urllib.request.urlopen(req, timeout=2) as r:
            return r.status, json.load(r)
    except urllib.error.HTTPError as e:
        return e.code, {}
    except OSError:
        return 0, {}


def write(i, kind):
    for seq in range(1, 1000):
        if stop.wait(0.2):
            return
        t = datetime.datetime.now(datetime.timezone.utc).isoformat()
        body = (
            {
                "source": f"s{i}",
                "complete_before": t,
                "events": [{"kind": "acquire", "time": t, "address": f"10.0.{i}.1", "workload": f"w{i}-{seq}", "service": "a"}],
            }
            if kind == "leases"
            else {"source": f"p{i}", "run": "r", "seq": seq, "flows": [{"time": t, "src": "10.0.0.1:5", "dst": "10.0.1.1:80"}]}
        )
        if call(i, "/v1/" + kind, body)[0] == 200:
            acks.append((kind, time.time()))


def main():
    subprocess.run([BIN, "up", "--dir", d, "--port", str(PORT)], check=True, capture_output=True, timeout=60)
    pids = [int(open(f"{d}/node-{i}/pid").read()) for i in range(3)]
    for i in range(3):
        for k in ("flows", "leases"):
            threading.Thread(target=write, args=(i, k), daemon=True).start()
    time.sleep(3)
    s = call(0, "/v1/status")[1]
    dead = int(next(g["leader"] for g in s["groups"] if g["name"].startswith("control"))[-1])
    paused = (dead + 1) % 3
    if not acks:
        raise RuntimeError("no write was taken")
    os.kill(pids[paused], signal.SIGSTOP)
    time.sleep(6)
    if CONTROL:
        os.kill(pids[paused], signal.SIGCONT)
        time.sleep(10)
    os.kill(pids[dead], signal.SIGKILL)
    os.kill(pids[paused], signal.SIGCONT)
    t = time.time()
    time.sleep(35)
    got = {k: sum(1 for kind, at in acks if kind == k and at > t + 5) for k in ("flows", "leases")}
    for i in {0, 1, 2} - {dead}:
        print(f"-- status from node-{i} (node-{paused} was paused, node-{dead} is dead)")
        print(subprocess.run([BIN, "status", "--to", f"127.0.0.1:{PORT + i}"], capture_output=True, text=True, timeout=30).stdout[:1500])
    bad = 0 in got.values()
    print("BUG" if bad else "OK", "writes taken from 5 to 35 s with two of three nodes up:", got)
    return int(bad)


try:
    rc = main()
except Exception as e:
    print("HARNESS", repr(e))
    rc = 2
finally:
    stop.set()
    subprocess.run([BIN, "down", "--dir", d], capture_output=True)
    shutil.rmtree(d, ignore_errors=True)
sys.exit(rc)
