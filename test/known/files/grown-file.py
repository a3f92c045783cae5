#!/usr/bin/env python3
"""A log is imported, grows by a line, and is imported again while its windows are open. CONTROL=1 imports the same file again."""

import datetime
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request

LM, PORT = os.environ["LEASEMAP"], os.environ.get("PORT", "10000")
TO, now = "127.0.0.1:" + PORT, time.time()


def at(offset):
    return datetime.datetime.fromtimestamp(now + offset, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def call(path, body=None):
    return json.load(urllib.request.urlopen(f"http://{TO}/v1/{path}", body and json.dumps(body).encode(), 10))


with tempfile.TemporaryDirectory() as d:

    def lm(*args):
        return subprocess.run([LM, *args], cwd=d, capture_output=True, text=True)

    def load(count):
        with open(d + "/flows.csv", "w") as f:
            f.write("time,src,dst\n" + "".join(f"{at(-50)},192.0.2.10:{40000 + i},192.0.2.20:443\n" for i in range(count)))
        return lm("import", "--to", TO, "flows.csv")

    try:
        lm("up", "--dir", "c", "--port", PORT).check_returncode()
        call(
            "leases",
            {
                "source": "scheduler",
                "complete_before": at(-95),
                "events": [
                    {"kind": "acquire", "time": at(-90), "address": a, "workload": s + "-1", "service": s}
                    for a, s in (("192.0.2.10", "cart"), ("192.0.2.20", "db"))
                ],
            },
        )
        load(100).check_returncode()
        want = 100 if os.environ.get("CONTROL") == "1" else 101
        second = load(want)
        want = 100 if second.returncode else want  # A refusal is a right answer too.
        time.sleep(3)
        got = sum(e["flows"] for e in call("edges?callee=db")["edges"])
    except Exception as e:
        print("HARNESS FAILED:", repr(e))
        sys.exit(2)
    finally:
        lm("down", "--dir", "c")
print("BUG:" if got != want else "OK:", f"{got} flows are counted, and there were {want}")
sys.exit(got != want)
