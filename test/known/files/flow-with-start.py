#!/usr/bin/env python3
"""A record is written when its connection ends, and its address has a new tenant by then. CONTROL=1 writes it as it starts."""

import json
import os
import subprocess
import sys

written = "2027-01-06T08:00:20Z" if os.environ.get("CONTROL") == "1" else "2027-01-06T08:04:00Z"
rows = [
    {"kind": "acquire", "time": "2027-01-06T08:00:00Z", "address": "192.0.2.10", "workload": "r1", "service": "reports"},
    {"kind": "acquire", "time": "2027-01-06T08:00:00Z", "address": "192.0.2.20", "workload": "q1", "service": "queue"},
    {"kind": "acquire", "time": "2027-01-06T08:01:00Z", "address": "192.0.2.20", "workload": "m1", "service": "mail"},
    {"time": written, "start": "2027-01-06T08:00:20Z", "src": "192.0.2.10:45000", "dst": "192.0.2.20:5672"},
]
run = subprocess.run([os.environ["LEASEMAP"], "recompute", "--json", "-"], input="\n".join(map(json.dumps, rows)), capture_output=True, text=True)
if run.returncode:
    print("OK: refused:", run.stderr.strip())
    sys.exit(0)
callees = [e["callee"] for e in json.loads(run.stdout)["edges"]]
bug = "mail" in callees
print("BUG:" if bug else "OK:", "reports calls", callees)
sys.exit(bug)
