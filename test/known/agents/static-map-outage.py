#!/usr/bin/env python3
"""The map is down while an address is lent to another service. CONTROL=1: no outage."""

import atexit
import json
import os
import shutil
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from datetime import datetime, timezone

LM, AGENT = os.environ["LEASEMAP"], os.environ["LEASEMAP_AGENT"]
PORT, CONTROL = int(os.environ.get("PORT", 25000)), os.environ.get("CONTROL") == "1"
D, kids = tempfile.mkdtemp(), []


def broken(*e):
    traceback.print_exception(*e)
    print("HARNESS FAILED")
    cleanup()
    os._exit(2)


def cleanup():
    for k in kids:
        k.kill()
        k.wait()
    sp.run([LM, "down", "--dir", D + "/c"], capture_output=True)
    shutil.rmtree(D, True)
    sys.stdout.flush()


sys.excepthook = broken
atexit.register(cleanup)


def start(*a, **k):
    kids.append(sp.Popen(a, stderr=open(D + "/log", "a"), **k))
    return kids[-1]


def iso(t):
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def api(path, body=None):
    return json.load(urllib.request.urlopen(f"http://127.0.0.1:{PORT}/v1/{path}", body and json.dumps(body).encode(), 20))


def up():
    sp.run([LM, "up", "--dir", D + "/c", "--port", str(PORT)], check=True, capture_output=True)


def final(t0, t1):
    "Waits until the range is final, prints it, and returns its edges and its notices."
    for _ in range(200):
        a = api(f"edges?from={iso(t0)}&to={iso(t1)}")
        if a["windows"] and all(w["state"] == "final" for w in a["windows"]):
            break
        time.sleep(1)
    else:
        raise TimeoutError(open(D + "/log").read()[-2000:] + str(a))
    edges = {(e["caller"], e["callee"]): e["flows"] for e in a["edges"]}
    notices = [n for w in a["windows"] for n in w.get("notices") or []]
    print("final edges:", edges, "\nnotices:", notices, "warnings:", [w["code"] for w in a.get("warnings") or []])
    return edges, notices


def verdict(bad, text):
    print("BUG: " + text if bad else "OK: the final edges are true")
    sys.exit(int(bool(bad)))


flows, lock = [], threading.Lock()


def call(src, dst):
    with lock:
        flows.append({"time": iso(time.time()), "src": src + ":40000", "dst": dst})


def sender():
    for seq in range(1, 900):
        with lock:
            batch, flows[:], now = flows[:], [], time.time()
        for _ in range(600):
            time.sleep(0.3)
            try:
                api("flows", {"source": "flows", "run": "r", "seq": seq, "complete_before": iso(now), "flows": batch})
                break
            except Exception:
                pass


def calls(n, src, dst):
    t = time.time()
    for _ in range(n):
        call(src, dst)
        time.sleep(0.3)
    return t, time.time()


def write(text):
    open(D + "/new", "w").write(text)
    os.replace(D + "/new", D + "/file")


def await_owner(ip, service):
    for _ in range(120):
        try:
            if service in json.dumps(api("whois?address=" + ip)):
                return
        except OSError:
            pass
        time.sleep(0.5)
    raise TimeoutError(open(D + "/log").read()[-2000:])


def down():
    sp.run([LM, "down", "--dir", D + "/c"], check=True, capture_output=True)


up()
threading.Thread(target=sender, daemon=True).start()
write("10.0.0.1 web\n10.0.0.5 db\n")
start(AGENT, "static", "--dir", D + "/a", "--to", f"127.0.0.1:{PORT}", D + "/file")
await_owner("10.0.0.5", "db")
time.sleep(2)
if not CONTROL:
    down()
time.sleep(1)
write("10.0.0.1 web\n10.0.0.5 cache\n")
time.sleep(3)
t0, t1 = calls(10, "10.0.0.1", "10.0.0.5:80")
time.sleep(3)
write("10.0.0.1 web\n10.0.0.5 db\n")
time.sleep(1)
up()
edges, notices = final(t0, t1)
verdict(edges.get(("web", "db")) and not notices, "calls to cache are final as web -> db, with no notice")
