#!/usr/bin/env python3
"""db has been dead for 70 minutes, and its proxy refuses web. db's last 5 minutes have no failing row and no warning.
CONTROL=1: it died 100 s ago.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from typing import Any

LEASEMAP, PORT = os.environ["LEASEMAP"], os.environ.get("PORT", "14000")
CONTROL = os.environ.get("CONTROL") == "1"
END = int(time.time()) // 10 * 10 - 600


def ago(seconds: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(END - seconds))


def call(path: str, body: Any = None) -> Any:
    return json.load(urllib.request.urlopen(f"http://127.0.0.1:{PORT}/v1/{path}", body and json.dumps(body).encode(), 20))


def play() -> bool:
    ips = {name: f"10.1.0.{i + 1}" for i, name in enumerate(["web", "lb", "db"])}
    died = 100 if CONTROL else 4200
    hops = [(t, "web", "lb", t <= died) for t in range(1, 4500)] + [(t, "lb", "db", False) for t in range(died + 1, 4500)]
    events = [
        {"kind": "acquire", "time": ago(5000), "address": ip, "workload": s, "service": s, "role": "proxy" if s == "lb" else "service"} for s, ip in ips.items()
    ]
    flows = [{"time": ago(t), "src": f"{ips[a]}:5000", "dst": f"{ips[b]}:80", "failed": failed} for t, a, b, failed in hops]
    call("leases", {"source": "scheduler", "complete_before": ago(0), "events": events})
    call("flows", {"source": "probe", "run": "r", "seq": 1, "complete_before": ago(0), "flows": flows})
    for _ in range(90):
        answer = call(f"edges?callee=db&to={ago(0)}")
        if answer["final_before"] >= ago(0) and not answer["stale"]:
            return not answer["failing"] and not answer["warnings"]
        time.sleep(1)
    raise TimeoutError("nothing became final")


with tempfile.TemporaryDirectory() as folder:
    try:
        subprocess.run([LEASEMAP, "up", "--dir", folder, "--port", PORT], check=True, capture_output=True)
        code = int(play())
    except (OSError, subprocess.CalledProcessError) as error:
        print(error)
        code = 2
    finally:
        subprocess.run([LEASEMAP, "down", "--dir", folder], check=False, capture_output=True)
print(["PASS", "BUG: db has an all-clear", "CAN'T TELL"][code])
sys.exit(code)
