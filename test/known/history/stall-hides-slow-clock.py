#!/usr/bin/env python3
"""A probe's clock is 3 s slow from the start, and the cluster has noticed. The probe's node is paused for 25 s; the probe uses another meanwhile,
and goes back afterwards. Then an address changes hands. Do the final windows keep their clock_skew notice? CONTROL=1 leaves the pause out."""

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
import urllib.request

BIN, PORT, CONTROL = os.environ["LEASEMAP"], int(os.environ.get("PORT", 20800)), os.environ.get("CONTROL") == "1"
d, stop, use, caller = tempfile.mkdtemp(), threading.Event(), [0], threading.Event()


def iso(t):
    return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).isoformat().replace("+00:00", "Z")


def call(path, body=lambda: None, node=lambda: 1):
    for _ in range(60):
        try:
            with urllib.request.urlopen(f"http://127.0.0.1:{PORT + node()}{path}", json.dumps(body()).encode() if body() else None, timeout=1) as r:
                return json.load(r)
        except OSError:
            time.sleep(0.1)
    raise RuntimeError("no answer to " + path)


def acquire(address, service, t):
    call("/v1/leases", lambda: {"source": "s", "events": [{"kind": "acquire", "time": iso(t), "address": address, "workload": service, "service": service}]})


def probe():
    for seq in range(1, 2000):
        if stop.wait(0.25):
            return
        t = time.time() - 3
        flows = [{"time": iso(t), "src": a + ":5", "dst": "10.0.0.2:80"} for a in ["10.0.0.3"] + ["10.0.0.1"] * caller.is_set()]
        call(
            "/v1/flows",
            lambda: {"source": "p", "run": "r", "seq": seq, "clock": iso(time.time() - 3), "complete_before": iso(t), "flows": flows},
            lambda: use[0],
        )
        call("/v1/leases", lambda: {"source": "s", "events": [], "complete_before": iso(t)})


def main():
    subprocess.run([BIN, "up", "--dir", d, "--port", str(PORT), "--close-delay", "3s", "--outage-pause", "3s"], check=True, capture_output=True, timeout=120)
    pid, t0 = int(open(f"{d}/node-0/pid").read()), time.time()
    for a, s in ("10.0.0.1", "old"), ("10.0.0.2", "checkout"), ("10.0.0.3", "web"):
        acquire(a, s, t0 - 60)
    threading.Thread(target=probe, daemon=True).start()
    for _ in range(80):
        time.sleep(0.5)
        if "clock_skew" in [w["code"] for w in call("/v1/edges")["warnings"]]:
            break
    else:
        raise RuntimeError("the slow clock was not noticed at all")
    time.sleep(-(time.time() + 25) % 10)  # So that the node resumes as a window begins.
    use[0] = 1
    os.kill(pid, signal.SIGCONT if CONTROL else signal.SIGSTOP)
    time.sleep(25)
    os.kill(pid, signal.SIGCONT)
    time.sleep(1)
    use[0] = 0
    w = time.time() // 10 * 10
    time.sleep(5)
    acquire("10.0.0.1", "new", time.time())
    caller.set()  # Only the new tenant ever calls.
    for _ in range(160):
        time.sleep(0.5)
        a = call(f"/v1/edges?callee=checkout&from={iso(w)}&to={iso(w + 10)}")
        if a["windows"][0]["state"] == "final":
            break
    else:
        raise RuntimeError("not final")
    time.sleep(5)
    a = call(f"/v1/edges?callee=checkout&from={iso(w)}&to={iso(w + 10)}")
    for x in call(f"/v1/edges?from={iso(t0)}")["windows"]:
        print(x["start"], x["state"], [n["code"] for n in x["notices"]])
    codes = [x["code"] for x in a["warnings"]]
    print(
        "OK" if "clock_skew" in codes else "BUG", "the final window", iso(w), "has", {e["caller"]: e["flows"] for e in a["edges"]}, "with the warnings", codes
    )
    return int("clock_skew" not in codes)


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
