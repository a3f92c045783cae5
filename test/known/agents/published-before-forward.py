#!/usr/bin/env python3
"""A machine's own process answers a port, and a second later that port is published for a container. Needs root. CONTROL=1: 5 s later."""

import atexit
import json
import os
import shutil
import subprocess as sp
import sys
import tempfile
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
sh(a, f"ip link add eth0 type veth peer name eth0 netns {b.pid}")
for ns, me, other in ((a, 1, 2), (b, 2, 1)):
    sh(ns, f"ip addr add 10.0.0.{me}/24 dev eth0; ip link set eth0 up; ip route add default via 10.0.0.{other}")
    track(ns)
client, other, box = guest(a, "v1", "10.1.1"), guest(a, "v2", "10.1.2"), guest(b, "v1", "10.2.1")
leases("10.0.0.1 node-a\n10.0.0.2 legacy\n10.1.1.2 early\n10.1.2.2 later\n10.2.1.2 container\n")
probe(a, "pa")
probe(b, "pb")
for ns, name in ((b, "l"), (box, "c")):
    py(ns, f"s=create_server(('',8080))\nwhile 1: c,_=s.accept(); c.send(b'{name}'); c.close()")
time.sleep(6)
time.sleep(10.2 - time.time() % 10)
t0 = time.time()


def ten(ns):
    return py(ns, "for i in range(10): print(create_connection(('10.0.0.2',8080),3).recv(1).decode())").stdout.read()


assert ten(client).count(b"l") == 10
time.sleep(5 if CONTROL else 1)
sh(b, "nft 'add table ip n; add chain ip n p { type nat hook prerouting priority -100; }; add rule ip n p tcp dport 8080 dnat to 10.2.1.2'")
assert ten(other).count(b"c") == 10
edges, notices = final(t0, time.time())
verdict(("early", "container") in edges and not notices, "a caller that never reached the container is its final caller, with no notice")
