#!/usr/bin/env python3
"""A firewall starts to drop every packet of 10 open connections, whose two ends both send heartbeats. CONTROL=1: only the client sends them."""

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
from typing import Any, NoReturn

if not os.environ.get("INSIDE"):  # Needs root. All of it runs in network namespaces of its own, with no route out.
    os.environ["INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable] + sys.argv)
LM, AGENT = os.environ["LEASEMAP"], os.environ["LEASEMAP_AGENT"]
PORT, CONTROL, MODE = int(os.environ.get("PORT", 12000)), os.environ.get("CONTROL") == "1", os.environ.get("MODE", "")
Proc = sp.Popen[str]
Edges = dict[tuple[str, str], tuple[int, int]]
D: str = tempfile.mkdtemp()
kids: list[Proc] = []


def cleanup() -> None:
    for k in kids:
        k.kill()
        k.wait()
    sp.run([LM, "down", "--dir", D + "/c"], capture_output=True)
    shutil.rmtree(D, True)
    sys.stdout.flush()


def broken(*e: Any) -> NoReturn:
    traceback.print_exception(*e)
    print("HARNESS FAILED")
    cleanup()
    os._exit(2)


sys.excepthook = broken
atexit.register(cleanup)


def start(*a: str, **k: Any) -> Proc:
    kids.append(sp.Popen(a, stderr=open(D + "/log", "a"), text=True, **k))
    return kids[-1]


def iso(t: float) -> str:
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def api(path: str) -> Any:
    return json.load(urllib.request.urlopen(f"http://127.0.0.1:{PORT}/v1/{path}", timeout=20))


def final(t0: float, t1: float, linger: int = 3) -> tuple[Edges, list[str]]:
    "Waits until the range is final. Returns {(caller, callee): (flows, failed)}, and all notices."
    for _ in range(200):
        a = api(f"edges?from={iso(t0)}&to={iso(t1)}")
        if a["windows"] and all(w["state"] == "final" for w in a["windows"]) and (linger := linger - 1) < 0:
            break
        time.sleep(1)
    else:
        raise TimeoutError(open(D + "/log").read()[-2000:] + str(a))
    edges = {(e["caller"], e["callee"]): (e["flows"], e.get("failed", 0)) for e in a["edges"]}
    notices = sorted({json.dumps(n) for w in a["windows"] for n in w.get("notices") or []})
    print("final edges (flows, failed):", edges, "\nnotices:", notices, "\nwarnings:", [w["code"] for w in a.get("warnings") or []])
    print("".join(line for line in open(D + "/log") if "INFO" not in line)[-1200:], end="")
    return edges, notices


def verdict(bad: object, text: str) -> NoReturn:
    print("BUG: " + text if bad else "OK")
    sys.exit(int(bool(bad)))


def enter(ns: Proc) -> list[str]:
    return ["nsenter", "-t", str(ns.pid), "-n"]


def sh(ns: Proc, text: str) -> None:
    sp.run(enter(ns) + ["sh", "-ec", text], check=True)


def py(ns: Proc, text: str) -> Proc:
    return start(*enter(ns), sys.executable, "-uc", "from socket import *\nimport struct, threading, time\n" + text, stdout=sp.PIPE)


def out(p: Proc) -> str:
    return p.communicate(timeout=150)[0].strip()


def namespace() -> Proc:
    ns = start("unshare", "-n", "sleep", "600")
    while os.readlink(f"/proc/{ns.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.02)
    sh(ns, "ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward; for c in all default; do echo 0 >/proc/sys/net/ipv4/conf/$c/rp_filter; done")
    return ns


def guest(host: Proc, link: str, net: str) -> Proc:
    "A container at NET.2, behind a veth of the host, which has NET.1."
    g = namespace()
    sh(host, f"ip link add {link} type veth peer name eth0 netns {g.pid}; ip addr add {net}.1/24 dev {link}; ip link set {link} up")
    sh(g, f"ip addr add {net}.2/24 dev eth0; ip link set eth0 up; ip route add default via {net}.1")
    return g


def switch() -> Proc:
    s = namespace()
    sh(s, "echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6; ip link add sw type bridge; ip link set sw up")
    return s


def plug(sw: Proc, ns: Proc, address: str, link: str = "eth0") -> None:
    "Joins a machine to a switch. Its NIC is a macvlan, which the probe takes for a real one, as it would not a veth."
    port = f"p{ns.pid % 99999}{link}"
    sh(
        sw,
        f"ip link add {port} type veth peer name q{port}; ip link set {port} master sw up; ip link set q{port} up;"
        f"ip link add m{port} link q{port} type macvlan mode passthru; ip link set m{port} netns {ns.pid}",
    )
    sh(ns, f"ip link set m{port} name {link}; ip link set {link} up" + (f"; ip addr add {address}/24 dev {link}" if address else ""))


def machine(sw: Proc, address: str) -> Proc:
    m = namespace()
    plug(sw, m, address)
    sh(m, "iptables -A FORWARD -m conntrack --ctstate INVALID")
    return m


def serve(ns: Proc, port: int) -> None:
    py(ns, f"s=create_server(('',{port}),backlog=999)\nwhile 1:\n c,_=s.accept()\n try: c.send(b'x'); c.close()\n except OSError: pass")


def echo(ns: Proc, port: int) -> None:
    "A UDP server, whose replies pass for DNS answers."
    py(ns, f"s=socket(type=SOCK_DGRAM); s.bind(('',{port}))\nwhile 1: b,a=s.recvfrom(9999); s.sendto(b[:2]+b'\\x81'+b[3:],a)")


def call(ns: Proc, address: str, port: int, count: int, gap: float = 0, timeout: float = 2.9) -> Proc:
    "Opens connections one by one. Its output has x for each success, and ! for each failure."
    return py(
        ns,
        f"for i in range({count}):\n try: print(create_connection(('{address}',{port}),{timeout}).recv(1).decode(),end='')\n except OSError: print('!',end='')\n time.sleep({gap})",
    )


def probe(ns: Proc, name: str, *flags: str, exe: str = AGENT) -> Proc:
    return start(exe, "probe", "--dir", f"{D}/{name}", "--node", name, "--to", f"127.0.0.1:{PORT}", "--netns", f"/proc/{ns.pid}/ns/net", *flags)


def leases(*lines: str) -> None:
    open(D + "/file", "w").write("\n".join(lines) + "\n")
    start(AGENT, "static", "--dir", D + "/a", "--to", f"127.0.0.1:{PORT}", D + "/file")


def next_window(wait: float = 4) -> float:
    time.sleep(wait)
    time.sleep(10.2 - time.time() % 10)
    return time.time()


sp.run(["ip", "link", "set", "lo", "up"], check=True)
sp.run([LM, "up", "--dir", D + "/c", "--port", str(PORT)], check=True, capture_output=True)


def bridging_host(lan: Proc, address: str) -> Proc:
    "A host whose NIC is a port of br0, with the bridge's packets shown to the IP hooks."
    h = namespace()
    plug(lan, h, "")
    sh(
        h,
        f"ip link add br0 address 02:00:00:00:01:{int(address.split('.')[3]):02x} type bridge; ip link set eth0 master br0; ip link set br0 up; ip addr add {address}/24 dev br0;"
        "ip route add default via 10.0.0.254; iptables -A FORWARD -m conntrack --ctstate INVALID; echo 1 >/proc/sys/net/bridge/bridge-nf-call-iptables",
    )
    return h


def attach(h: Proc, g: Proc, link: str, address: str, mac: str = "") -> None:
    "Puts a guest on a host's bridge."
    sh(h, f"ip link add {link} type veth peer name eth0 {mac and 'address ' + mac} netns {g.pid}; ip link set {link} master br0 up")
    sh(g, f"ip addr add {address}/24 dev eth0; ip link set eth0 up")


m = machine(switch(), "10.0.0.1")
app, db = guest(m, "v1", "10.1.1"), guest(m, "v2", "10.1.2")
leases("10.1.1.2 app", "10.1.2.2 db")
BEAT = "def beat(c,sends):\n while 1: sends and c.send(b'x'); time.sleep(1)\ndef go(c,sends): threading.Thread(target=beat,args=(c,sends)).start()\n"
py(db, BEAT + f"s=create_server(('',5432))\nwhile 1: go(s.accept()[0],{not CONTROL})")
probe(m, "m")
time.sleep(2)
py(app, BEAT + "for i in range(10): go(create_connection(('10.1.2.2',5432)),True)")
t0 = next_window()
time.sleep(6)
sh(m, "iptables -I FORWARD -j DROP")
t0 = next_window(0)
time.sleep(20)
edges, notices = final(t0, t0 + 19)
flows, failed = edges.get(("app", "db"), (0, 0))
verdict(flows > failed and not notices, "no packet got through in these two windows, and they have good calls")
