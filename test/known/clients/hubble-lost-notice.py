#!/usr/bin/env python3
# A Hubble capture of a minute says that it lost events in its last window. With over 20,000 flows in the file,
# that window is final with no flows_lost: only the first batch's windows get it. CONTROL=1 has 15,000 flows.

import datetime
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request

PORT = int(os.environ.get("PORT", 24000))

LM = os.environ.get("LEASEMAP", "leasemap")
CONTROL = os.environ.get("CONTROL") == "1"
TO = "127.0.0.1:%d" % PORT
TMP = tempfile.mkdtemp()
DONE = threading.Event()
KIDS = []


def ts(t):
    return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def secs(s):
    return datetime.datetime.fromisoformat(s.replace("Z", "+00:00")).timestamp() if s else 0


def call(path, body=None):
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://" + TO + path, data, 10) as r:
        return json.load(r)


def lm(*a):
    r = subprocess.run([LM, *a], capture_output=True, text=True, cwd=TMP, timeout=150)
    return r.returncode, (r.stdout + r.stderr).strip()


def up(*flags):
    rc, out = lm("up", "--dir", "c", "--port", str(PORT), *flags)
    assert rc == 0, out


def write(name, text):
    with open(os.path.join(TMP, name), "w") as f:
        f.write(text)


def edges(a, b):
    return call("/v1/edges?from=%s&to=%s" % (ts(a), ts(b)))


def final(ans):
    return secs(ans.get("watermarks", ans).get("final_before"))


def total(ans):
    return sum(e["flows"] for e in ans["edges"])


def every(gap, f):
    def loop():
        for _ in range(2000):
            try:
                f()
            except Exception:
                pass
            if DONE.wait(gap):
                return

    f()
    threading.Thread(target=loop, daemon=True).start()


def finish(main):
    try:
        bug, text = main()
        code = 1 if bug else 0
        text = ("BUG: " if bug else "OK: ") + text
    except BaseException as e:
        traceback.print_exc()
        code, text = 2, "HARNESS FAILED: %r" % e
    DONE.set()
    for k in KIDS:
        k.kill()
    lm("down", "--dir", "c")
    shutil.rmtree(TMP, ignore_errors=True)
    print(text)
    sys.exit(code)


def main():
    up()
    t0 = int(time.time()) // 10 * 10 - 3600
    N = 15000 if CONTROL else 60000
    lines = []
    for i in range(N):
        t = ts(t0 + 60 * i / N)
        if i == N * 11 // 12:
            lines.append(dict(lost_events=dict(source="HUBBLE_RING_BUFFER", num_events_lost=5000), node_name="n1", time=t))
        lines.append(
            dict(
                flow=dict(
                    time=t,
                    verdict="FORWARDED",
                    IP=dict(source="10.0.%d.1" % (i // 20000), destination="10.0.9.2", ipVersion="IPv4"),
                    l4=dict(TCP=dict(source_port=40000 + i % 20000, destination_port=443, flags=dict(SYN=True))),
                    Type="L3_L4",
                    node_name="n1",
                    is_reply=False,
                    source=dict(namespace="shop", pod_name="cart-%d" % (i // 20000)),
                    destination=dict(namespace="shop", pod_name="db-0"),
                ),
                node_name="n1",
                time=t,
            )
        )
    write("capture.json", "".join(json.dumps(x) + "\n" for x in lines))
    rc, out = lm("import", "--to", TO, "--hubble-leases", "capture.json")
    print(out)
    assert rc == 0
    for _ in range(60):
        time.sleep(1)
        a = edges(t0, t0 + 60)
        if final(a) >= t0 + 60:
            break
    assert final(a) >= t0 + 60, "never final"
    time.sleep(2)
    print("windows with the notice:", ["flows_lost" in json.dumps(w) for w in edges(t0, t0 + 60)["windows"]])
    codes = [w["code"] for w in edges(t0 + 50, t0 + 60)["warnings"]]
    return "flows_lost" not in codes, "the final window in which Hubble lost 5000 events has the warnings %s" % codes


finish(main)
