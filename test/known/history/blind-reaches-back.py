#!/usr/bin/env python3
"""A probe sends a batch for each window of the last 4 minutes. Its seq 2 is lost, and only its last request says `blind`.
Which windows get probe_blind? CONTROL=1 sends seq 2 as well."""

import datetime
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request

BIN, PORT, CONTROL = os.environ["LEASEMAP"], int(os.environ.get("PORT", 20000)), os.environ.get("CONTROL") == "1"
d = tempfile.mkdtemp()


def iso(t):
    return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).isoformat().replace("+00:00", "Z")


def call(path, body=None):
    with urllib.request.urlopen(f"http://127.0.0.1:{PORT}{path}", json.dumps(body).encode() if body else None, timeout=10) as r:
        return json.load(r)


def main():
    subprocess.run([BIN, "up", "--dir", d, "--port", str(PORT)], check=True, capture_output=True, timeout=120)
    t0 = time.time() // 10 * 10 - 250
    for seq in range(1, 25):
        if seq != 2 or CONTROL:
            call(
                "/v1/flows",
                {
                    "source": "p",
                    "run": "r",
                    "seq": seq,
                    "blind": "no conntrack" * (seq == 24),
                    "flows": [{"time": iso(t0 + seq * 10 + 5), "src": "10.0.0.1:5", "dst": "10.0.0.2:80"}],
                },
            )
    time.sleep(4)
    n = sum(any(x["code"] == "probe_blind" for x in w["notices"]) for w in call(f"/v1/edges?from={iso(t0)}")["windows"])
    if n == 0:
        raise RuntimeError("no notice at all")
    print("BUG" if n > 2 else "OK", n, "windows have probe_blind; 2 lie between that request and the one before")
    return int(n > 2)


try:
    rc = main()
except Exception as e:
    print("HARNESS", repr(e))
    rc = 2
finally:
    subprocess.run([BIN, "down", "--dir", d], capture_output=True)
    shutil.rmtree(d, ignore_errors=True)
sys.exit(rc)
