#!/usr/bin/env python3
"""A probe watches, but reaches the cluster 140 s after another does, while leases hold the windows open. Needs root. CONTROL=1: 50 s after."""

import atexit
import json
import os
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import time
import traceback
import urllib.request
from datetime import datetime, timezone

if not os.environ.get("INSIDE"):  # All of it runs in network namespaces of its own, which have no route out.
    os.environ["INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable] + sys.argv)
LM, AGENT = os.environ["LEASEMAP"], os.environ["LEASEMAP_AGENT"]
PORT, CONTROL, MODE = int(os.environ.get("PORT", 25500)), os.environ.get("CONTROL") == "1", os.environ.get("MODE", "")
D, kids = tempfile.mkdtemp(), []


def cleanup():
    for k in kids:
        k.kill()
        k.wait()
    sp.run([LM, "down", "--dir", D + "/c"], capture_output=True)
    shutil.rmtree(D, True)
    sys.stdout.flush()


def broken(*e):
    traceback.print_exception(*e)
    print("HARNESS FAILED")
    cleanup()
    os._exit(2)


sys.excepthook = broken
atexit.register(cleanup)


def start(*a, **k):
    kids.append(sp.Popen(a, stderr=open(D + "/log", "a"), **k))
    return kids[-1]


def iso(t):
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def api(path):
    return json.load(urllib.request.urlopen(f"http://127.0.0.1:{PORT}/v1/{path}", timeout=20))


def up():
    sp.run([LM, "up", "--dir", D + "/c", "--port", str(PORT)], check=True, capture_output=True)


def final(t0, t1, linger=5):
    "Waits until the range is final, and a little more for notices. Returns {(caller, callee): (flows, failed)} and all notices and warnings."
    for _ in range(400):
        a = api(f"edges?from={iso(t0)}&to={iso(t1)}")
        if a["windows"] and all(w["state"] == "final" for w in a["windows"]) and (linger := linger - 1) < 0:
            break
        time.sleep(1)
    else:
        raise TimeoutError(open(D + "/log").read()[-2000:] + str(a))
    edges = {(e["caller"], e["callee"]): (e["flows"], e.get("failed", 0)) for e in a["edges"]}
    notices = sorted({json.dumps(n) for w in a["windows"] for n in w.get("notices") or []} | {w["code"] for w in a.get("warnings") or []} - {"not_observed"})
    print("final edges:", edges, "\nnotices and warnings:", notices)
    if os.environ.get("LOG"):
        print(open(D + "/log").read()[-3000:])
    return edges, notices


def verdict(bad, text):
    print("BUG: " + text if bad else "OK: the final edges are true, or have a notice")
    sys.exit(int(bool(bad)))


def enter(ns):
    return ["nsenter", "-t", str(ns.pid), "-n"] if ns else []


def sh(ns, text):
    sp.run(enter(ns) + ["sh", "-ec", text], check=True)


def py(ns, text):
    return start(*enter(ns), sys.executable, "-uc", "from socket import *\nimport struct, threading, time\n" + text, stdout=sp.PIPE, text=True)


def namespace():
    ns = start("unshare", "-n", "sleep", "900")
    while os.readlink(f"/proc/{ns.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.02)
    sh(ns, "ip link set lo up")
    return ns


def guest(host, link, net):
    "A container at NET.2, behind a veth of the host, which has NET.1."
    g = namespace()
    sh(host, f"ip link add {link} type veth peer name eth0 netns {g.pid}; ip addr add {net}.1/24 dev {link}; ip link set {link} up")
    sh(g, f"ip addr add {net}.2/24 dev eth0; ip link set eth0 up; ip route add default via {net}.1")
    return g


def machines(count):
    "Machine N has 10.0.0.N on a switch, a route to each other's 10.N.0.0/16, and conntrack. It returns the switch too."
    switch = namespace()
    sh(switch, "ip link add sw type bridge; ip link set sw up")
    ms = [namespace() for _ in range(count)]
    for n, m in enumerate(ms, 1):
        sh(switch, f"ip link add p{n} type veth peer name eth0 netns {m.pid}; ip link set p{n} master sw up")
        sh(
            m,
            f"ip addr add 10.0.0.{n}/24 dev eth0; ip link set eth0 up; echo 1 >/proc/sys/net/ipv4/ip_forward; ip route add default via 10.0.0.254;"
            + "".join(f"ip route add 10.{o}.0.0/16 via 10.0.0.{o};" for o in range(1, count + 1) if o != n)
            + "iptables -A FORWARD -m conntrack --ctstate INVALID",
        )
    return [switch] + ms


def serve(ns, port, word="x"):
    py(ns, f"s=create_server(('',{port}),backlog=999)\nwhile 1:\n c,_=s.accept()\n try: c.send(b'{word}'); c.close()\n except OSError: pass")


def call(ns, address, port, count, gap=0, timeout=2.9):
    "Opens connections one by one. Its output has each server's letter, or ! for a failure."
    return py(
        ns,
        f"for i in range({count}):\n try: print(create_connection(('{address}',{port}),{timeout}).recv(1).decode(),end='')\n except OSError: print('!',end='')\n time.sleep({gap})",
    ).stdout


def probe(ns, name, *flags, **k):
    return start(AGENT, "probe", "--dir", f"{D}/{name}", "--node", name, "--to", f"127.0.0.1:{PORT}", "--netns", f"/proc/{ns.pid}/ns/net", *flags, **k)


def leases(*lines):
    open(D + "/file", "w").write("\n".join(lines) + "\n")
    start(AGENT, "static", "--dir", D + "/a", "--to", f"127.0.0.1:{PORT}", D + "/file")


def next_window(wait=5):
    time.sleep(wait)
    time.sleep(10.2 - time.time() % 10)
    return time.time()


sh(None, "ip link set lo up")
up()

switch, a, b = machines(2)
leases("10.0.0.1 web", "10.0.0.2 db")
static = kids[-1]
serve(b, 5432)
start(AGENT, "probe", "--dir", D + "/pa", "--node", "pa", "--to", f"127.0.0.1:{PORT + 400}", "--netns", f"/proc/{a.pid}/ns/net", "--probed", "10.0.0.0/8")
probe(b, "pb")
while open(D + "/log").read().count("reporting calls") < 2 or not api("sources?kind=leases")["sources"]:
    time.sleep(0.2)
time.sleep(4)
static.send_signal(signal.SIGSTOP)
t0 = time.time()
assert call(a, "10.0.0.2", 5432, 20).read() == "x" * 20
t1 = time.time()
time.sleep(46 if CONTROL else 136)
py(
    None,
    f"""def pipe(x,y):
 while d:=x.recv(65536): y.sendall(d)
s=create_server(('127.0.0.1',{PORT + 400}))
while 1:
 c,_=s.accept(); n=create_connection(('127.0.0.1',{PORT}))
 for p in ((c,n),(n,c)): threading.Thread(target=pipe,args=p).start()""",
)
time.sleep(40)
static.send_signal(signal.SIGCONT)
edges, notices = final(t0, t1)
assert edges == {("web", "db"): (20, 0)}
verdict(notices, "every call is in the final window, and its notice says that calls were missed")
