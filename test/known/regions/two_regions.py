#!/usr/bin/env python3
"""Wrong or weak answers in a fleet of two regions. The argument picks one:
reserved (regions-1): east's lease names an address that west has reserved. CONTROL=1: east has no such lease.
proxy (regions-2): a proxy whose backend runs in both regions is not followed. CONTROL=1: it calls only east's.
Exit 1: the bug shows; 0: it does not; 2: the harness failed."""

import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from typing import Any

BIN, EAST, CONTROL = os.environ["LEASEMAP"], int(os.environ.get("PORT", "26000")), os.environ.get("CONTROL") == "1"
WEST, START = EAST + 200, int(time.time()) // 10 * 10 - 3600


def at(second: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(START + second))


def call(port: int, path: str, body: Any = None) -> Any:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}{path}", json.dumps(body).encode() if body else None, 30) as r:
        return json.load(r)


def lease(address: str, service: str, role: str = "service") -> dict[str, str]:
    return {"kind": "acquire", "time": at(0), "address": address, "workload": "w-" + address, "service": service, "role": role}


def shows(bug: str) -> bool:
    east = [lease("10.1.0.1", "cart"), lease("10.1.0.2", "lb", "proxy"), lease("10.1.0.3", "search")]
    east += [] if CONTROL else [lease("10.2.8.5", "endpoint")]
    calls = [("10.1.0.1", "10.2.8.5"), ("10.1.0.1", "10.1.0.2"), ("10.1.0.2", "10.1.0.3")]
    calls += [] if CONTROL else [("10.1.0.2", "10.2.0.3")]
    for port, events, pairs in (
        (EAST, east, calls),
        (WEST, [lease("10.2.8.0/24", "(unattributed)"), lease("10.2.0.3", "search")], []),
    ):
        call(port, "/v1/leases", {"source": "scheduler", "events": events, "complete_before": at(60)})
        flows = [{"time": at(5), "src": src + ":40000", "dst": dst + ":80"} for src, dst in pairs]
        call(port, "/v1/flows", {"source": "probe", "run": "1", "seq": 1, "flows": flows, "complete_before": at(60)})
    for _ in range(120):
        answer = call(EAST, f"/v1/edges?caller=cart&from={at(0)}&to={at(10)}")
        if answer["windows"][0]["state"] == "final":
            callees = [edge["callee"] for edge in answer["edges"]]
            print("cart calls", callees)
            return {"reserved": "endpoint" in callees, "proxy": "search" not in callees}[bug]
        time.sleep(1)
    raise TimeoutError("no window became final")


with tempfile.TemporaryDirectory() as fleet:
    try:
        subprocess.run([BIN, "up", "--dir", fleet, "--port", str(EAST), "--outage-pause", "1s", "--regions", "east=10.1.0.0/16,west=10.2.0.0/16"], check=True)
        code = int(shows(sys.argv[1]))
        print(["OK: the answer is right", "BUG: the answer is wrong"][code])
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        subprocess.run([BIN, "down", "--dir", fleet], check=False)
sys.exit(code)
