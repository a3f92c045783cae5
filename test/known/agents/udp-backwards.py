#!/usr/bin/env python3
"""Known bug B2: a server answers from a fresh port, as TFTP does. Needs root. CONTROL=1: it answers from the port that was called."""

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
m = namespace()
client, server = (guest(m, f"v{i}", f"10.1.{i}") for i in (1, 2))
track(m)
leases("10.1.1.2 client\n10.1.2.2 server\n")
probe(m, "m")
py(server, f"s=socket(type=SOCK_DGRAM); s.bind(('',69))\nwhile 1: d,p=s.recvfrom(99); (s if {CONTROL} else socket(type=SOCK_DGRAM)).sendto(b'ok',p)")
time.sleep(4)
t0 = time.time()
assert py(client, "for i in range(5): s=socket(type=SOCK_DGRAM); s.settimeout(3); s.sendto(b'get',('10.1.2.2',69)); s.recv(9)").wait() == 0
edges, notices = final(t0, time.time())
verdict(("server", "client") in edges and not notices, "the server is a final caller of its client, with no notice")
