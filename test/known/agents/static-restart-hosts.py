#!/usr/bin/env python3
"""The static source restarts while a host name's address is within its minute. CONTROL=1: no restart."""

import atexit
import json
import os
import shutil
import socket
import struct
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


answer = "203.0.113.1"


def dns():
    s = socket.socket(type=socket.SOCK_DGRAM)
    s.bind(("127.0.0.1", PORT + 53))
    while True:
        q, peer = s.recvfrom(512)
        end = q.index(0, 12) + 5
        is_a = q[end - 4 : end - 2] == b"\0\1"
        record = struct.pack(">HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(answer) if is_a else b""
        s.sendto(q[:2] + struct.pack(">5H", 0x8180, 1, is_a, 0, 0) + q[12:end] + record, peer)


up()
for f in (dns, sender):
    threading.Thread(target=f, daemon=True).start()
write("10.0.0.1 web\napi.pay.test payments\n0.0.0.0/0 internet\n")


def agent():
    return start(AGENT, "static", "--dir", D + "/a", "--to", f"127.0.0.1:{PORT}", "--resolver", f"127.0.0.1:{PORT + 53}", D + "/file")


a = agent()
await_owner("203.0.113.1", "payments")
answer = "203.0.113.2"
await_owner("203.0.113.2", "payments")  # The host gives one of its addresses at a time.
if not CONTROL:
    a.terminate()
    a.wait()
    agent()
time.sleep(3)
t0, t1 = calls(10, "10.0.0.1", "203.0.113.1:443")  # Under 10 s after the last answer that had it.
edges, notices = final(t0, t1)
verdict(edges != {("web", "payments"): 10} and not notices, "calls to payments are final on another service, with no notice")
