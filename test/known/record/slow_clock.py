#!/usr/bin/env python3
"""A probe's clock is 3 s slow for 40 s, and each request states it. Its first request alone takes 0.5 s on the way.
The windows must get clock_skew. CONTROL=1 leaves that one delay out. DELAY and SECONDS_OFF change the two times."""

import datetime
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request

BIN, PORT = os.environ["LEASEMAP"], int(os.environ.get("PORT", 20600))
DELAY = 0 if os.environ.get("CONTROL") == "1" else float(os.environ.get("DELAY", 0.5))
LASTS, d = float(os.environ.get("SECONDS_OFF", 40)), tempfile.mkdtemp()


def iso(t):
    return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def call(path, body=None):
    with urllib.request.urlopen(f"http://127.0.0.1:{PORT}{path}", json.dumps(body).encode() if body else None, 10) as r:
        return json.load(r)


def lease(t, address, service):
    return {"kind": "acquire", "time": iso(t), "address": address, "workload": service + "-1", "service": service}


def main():
    subprocess.run([BIN, "up", "--dir", d, "--port", str(PORT), "--close-delay", "3s"], check=True, capture_output=True, timeout=60)
    time.sleep(2)
    start = time.time()
    handover = start + 8
    call(
        "/v1/leases",
        {
            "source": "sched",
            "complete_before": iso(start - 60),
            "events": [lease(start - 50, "10.0.0.1", "old"), lease(start - 50, "10.0.0.2", "checkout"), lease(handover, "10.0.0.1", "new")],
        },
    )
    sent, span = 0, f"from={iso(start - 3)}&to={iso(start + LASTS - 3)}"
    for seq in range(1, 2000):  # Only "new" ever calls checkout.
        now = time.time()
        clock = now - (3 if now < start + LASTS else 0)
        calls = now >= handover and clock < start + LASTS - 3
        flow = {"time": iso(clock), "src": "10.0.0.1:5000" if calls else "10.9.0.1:5000", "dst": "10.0.0.2:80" if calls else "10.9.0.2:80"}
        if seq == 1:
            time.sleep(DELAY)
        call("/v1/flows", {"source": "probe", "run": "r", "seq": seq, "clock": iso(clock), "complete_before": iso(clock), "flows": [flow]})
        sent += clock != now
        call("/v1/leases", {"source": "sched", "complete_before": iso(now), "events": []})
        a = call("/v1/edges?callee=checkout&" + span) if now > start + LASTS + 5 else None
        if a and all(w["state"] == "final" for w in a["windows"]):
            break
        time.sleep(0.25)
    else:
        raise RuntimeError("the windows did not become final")
    marked = sum(any(n["code"] == "clock_skew" for n in w.get("notices") or []) for w in a["windows"])
    print([(e["caller"], e["flows"], "confirmed" if e["confirmed"] else "unconfirmed") for e in a["edges"]], [w["code"] for w in a["warnings"]])
    print("OK" if marked else "BUG", f"{sent} requests stated a clock 3 s slow; {marked} of {len(a['windows'])} final windows have clock_skew")
    return int(not marked)


try:
    rc = main()
except Exception as e:
    print("HARNESS", repr(e))
    rc = 2
finally:
    subprocess.run([BIN, "down", "--dir", d], capture_output=True)
    shutil.rmtree(d, ignore_errors=True)
sys.exit(rc)
