#!/usr/bin/env python3
"""One node is paused for 6 s, another dies, and the first resumes. Status must say why writes wait, and an override must end that.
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
from collections.abc import Callable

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


def within(seconds: float, holds: Callable[[], bool]) -> bool:
    deadline = time.time() + seconds
    while time.time() < deadline:
        if holds():
            return True
        time.sleep(0.2)
    return False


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
    (keeper,) = {0, 1, 2} - {dead, paused}
    why = f"counts once node-{dead} has recorded"
    killed = time.time()

    def writes_since(t: float) -> bool:
        return {kind for kind, at in acks if at > t} == {"flows", "leases"}

    # On a busy machine the pause may end before it is recorded, and then nothing waits.
    explained = within(60, lambda: why in str(call(keeper, "/v1/status")[1]) or writes_since(killed + 5))
    waited = time.time()
    order = [BIN, "nodes", "override", f"node-{keeper}", "--to", f"127.0.0.1:{PORT + keeper}", "--accept-data-loss"]
    subprocess.run(order, timeout=60)
    resumed = within(60, lambda: writes_since(waited))
    print("OK" if explained and resumed else "BUG", f"status explained any wait: {explained}; writes followed the override: {resumed}")
    return int(not (explained and resumed))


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
