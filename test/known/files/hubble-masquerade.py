#!/usr/bin/env python3
"""One call leaves a pod, and Hubble sees it again after its node has masqueraded it. CONTROL=1 leaves out the second sight."""

import json
import os
import subprocess
import sys


def event(time, address, source, point):
    return json.dumps(
        {
            "flow": {
                "time": time,
                "verdict": "FORWARDED",
                "IP": {"source": address, "destination": "198.51.100.20"},
                "l4": {"TCP": {"source_port": 51234, "destination_port": 5432, "flags": {"SYN": True}}},
                "source": source,
                "destination": {"labels": ["reserved:world"]},
                "node_name": "worker-3",
                "trace_observation_point": point,
                "is_reply": False,
            }
        }
    )


pod = {"namespace": "billing", "pod_name": "ledger-0", "workloads": [{"name": "ledger", "kind": "StatefulSet"}]}
events = [event("2027-01-06T11:20:04.500Z", "10.244.3.9", pod, "TO_STACK")]
if os.environ.get("CONTROL") != "1":
    events.append(event("2027-01-06T11:20:04.5004Z", "192.0.2.33", {"labels": ["reserved:host"]}, "TO_NETWORK"))
run = subprocess.run([os.environ["LEASEMAP"], "recompute", "--json", "--hubble-leases", "-"], input="\n".join(events), capture_output=True, text=True)
if run.returncode:
    print("HARNESS FAILED:", run.stderr.strip())
    sys.exit(2)
callers = sorted((e["caller"], e["flows"]) for e in json.loads(run.stdout)["edges"])
bug = callers != [("billing/ledger", 1)]
print("BUG:" if bug else "OK:", "the callers are", callers)
sys.exit(bug)
