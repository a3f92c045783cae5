#!/usr/bin/env python3
"""Two probed machines call each other over a layer 2 VPN, whose link is a tap. Needs root. CONTROL=1: its link is a tun."""

import atexit
import fcntl
import json
import os
import shutil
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


if not os.environ.get("INSIDE"):  # All of it runs in a network namespace of its own, which has no route out.
    shutil.rmtree(D)
    os.environ["INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable] + sys.argv)


def enter(ns):
    return ["nsenter", "-t", str(ns.pid), "-n"] if ns else []


def sh(ns, text):
    sp.run(enter(ns) + ["sh", "-ec", text], check=True)


def py(ns, text):
    return start(*enter(ns), sys.executable, "-c", "from socket import *\nimport time, threading\n" + text, stdout=sp.PIPE)


def namespace():
    ns = start("unshare", "-n", "sleep", "400")
    time.sleep(0.3)
    sh(ns, "ip link set lo up")
    return ns


def guest(host, n, net):
    "A container at NET.2, behind a veth of the host, which has NET.1."
    g = namespace()
    sh(
        host,
        f"ip link add {n} type veth peer name eth0 netns {g.pid}; ip addr add {net}.1/24 dev {n}; ip link set {n} up; echo 1 >/proc/sys/net/ipv4/ip_forward",
    )
    sh(g, f"ip addr add {net}.2/24 dev eth0; ip link set eth0 up; ip route add default via {net}.1")
    return g


def track(ns):
    sh(ns, "nft 'add table ip fw; add chain ip fw f { type filter hook forward priority 0; }; add rule ip fw f ct state new counter'")


def probe(ns, name):
    start(AGENT, "probe", "--dir", f"{D}/{name}", "--node", name, "--to", f"127.0.0.1:{PORT}", "--netns", f"/proc/{ns.pid}/ns/net")


def leases(owners):
    open(D + "/file", "w").write(owners)
    start(AGENT, "static", "--dir", D + "/a", "--to", f"127.0.0.1:{PORT}", D + "/file")


sh(None, "ip link set lo up")
up()

a, b = namespace(), namespace()
ends = []
for i, ns in ((1, a), (2, b)):
    fd = os.open("/dev/net/tun", os.O_RDWR)
    ends.append(fd)
    fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH22x", b"vpn%d" % i, 0x1000 | (1 if CONTROL else 2)))
    sh(None, f"ip link set vpn{i} netns {ns.pid}")
    sh(ns, f"ip addr add 10.8.0.{i}/24 dev vpn{i}; ip link set vpn{i} up")
    track(ns)


def carry(x, y):
    try:
        while True:
            os.write(y, os.read(x, 65536))
    except OSError:
        pass


for pair in (ends, ends[::-1]):
    threading.Thread(target=carry, args=pair, daemon=True).start()
leases("10.8.0.1 web\n10.8.0.2 db\n")
probe(a, "pa")
probe(b, "pb")
py(b, "s=create_server(('',5432))\nwhile 1: c,_=s.accept(); c.send(b'x'); c.close()")
time.sleep(5)
time.sleep(10.2 - time.time() % 10)
t0 = time.time()
assert py(a, "for i in range(20): print(create_connection(('10.8.0.2',5432),3).recv(1).decode())").stdout.read().count(b"x") == 20
edges, notices = final(t0, time.time())
verdict(edges != {("web", "db"): 20} and not notices, "20 calls are not final as 20, and there is no notice")
