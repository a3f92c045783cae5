#!/usr/bin/env python3
"""lists-9: a machine is removed, and a pod gets its address. Needs root. MODE=kill: its probe is killed, and the first edge is timed. CONTROL=1: the pod gets another address.
Exit 1: the bug shows; 0: it does not; 2: cannot tell."""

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
from typing import Any

if not os.environ.get("INSIDE"):  # All of it runs in network namespaces of its own, which have no route out.
    os.environ["INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable] + sys.argv)
LM, AGENT = os.environ["LEASEMAP"], os.environ["LEASEMAP_AGENT"]
PORT, CONTROL, MODE = int(os.environ.get("PORT", 25500)), os.environ.get("CONTROL") == "1", os.environ.get("MODE", "")
D, kids = tempfile.mkdtemp(), []


def cleanup() -> None:
    for k in kids:
        k.kill()
        k.wait()
    sp.run([LM, "down", "--dir", D + "/c"], capture_output=True)
    shutil.rmtree(D, True)
    sys.stdout.flush()


def broken(*e: Any) -> None:
    traceback.print_exception(*e)
    print("HARNESS FAILED")
    cleanup()
    os._exit(2)


sys.excepthook = broken
atexit.register(cleanup)


def start(*a: str, **k: Any) -> Any:
    kids.append(sp.Popen(a, stderr=open(D + "/log", "a"), **k))
    return kids[-1]


def iso(t: float) -> str:
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def api(path: str) -> Any:
    return json.load(urllib.request.urlopen(f"http://127.0.0.1:{PORT}/v1/{path}", timeout=20))


def up() -> None:
    sp.run([LM, "up", "--dir", D + "/c", "--port", str(PORT)], check=True, capture_output=True)


def final(t0: float, t1: float, linger: int = 5) -> tuple[dict[tuple[str, str], tuple[int, int]], list[str]]:
    "Waits until the range is final, and a little more for notices. Returns {(caller, callee): (flows, failed)} and all notices and warnings."
    for _ in range(150):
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


def verdict(bad: object, text: str) -> None:
    print("BUG: " + text if bad else "PASS")
    sys.exit(int(bool(bad)))


def enter(ns: Any) -> list[str]:
    return ["nsenter", "-t", str(ns.pid), "-n"] if ns else []


def sh(ns: Any, text: str) -> None:
    sp.run(enter(ns) + ["sh", "-ec", text], check=True)


def py(ns: Any, text: str) -> Any:
    return start(*enter(ns), sys.executable, "-uc", "from socket import *\nimport struct, threading, time\n" + text, stdout=sp.PIPE, text=True)


def namespace() -> Any:
    ns = start("unshare", "-n", "sleep", "900")
    while os.readlink(f"/proc/{ns.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.02)
    sh(ns, "ip link set lo up")
    return ns


def guest(host: Any, link: str, net: str) -> Any:
    "A container at NET.2, behind a veth of the host, which has NET.1."
    g = namespace()
    sh(host, f"ip link add {link} type veth peer name eth0 netns {g.pid}; ip addr add {net}.1/24 dev {link}; ip link set {link} up")
    sh(g, f"ip addr add {net}.2/24 dev eth0; ip link set eth0 up; ip route add default via {net}.1")
    return g


def machines(count: int) -> list[Any]:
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


def serve(ns: Any, port: int, word: str = "x") -> None:
    py(ns, f"s=create_server(('',{port}),backlog=999)\nwhile 1:\n c,_=s.accept()\n try: c.send(b'{word}'); c.close()\n except OSError: pass")


def call(ns: Any, address: str, port: int, count: int, gap: float = 0, timeout: float = 2.9) -> Any:
    "Opens connections one by one. Its output has each server's letter, or ! for a failure."
    return py(
        ns,
        f"for i in range({count}):\n try: print(create_connection(('{address}',{port}),{timeout}).recv(1).decode(),end='')\n except OSError: print('!',end='')\n time.sleep({gap})",
    ).stdout


def probe(ns: Any, name: str, *flags: str, **k: Any) -> Any:
    return start(AGENT, "probe", "--dir", f"{D}/{name}", "--node", name, "--to", f"127.0.0.1:{PORT}", "--netns", f"/proc/{ns.pid}/ns/net", *flags, **k)


def leases(*lines: str) -> None:
    open(D + "/file", "w").write("\n".join(lines) + "\n")
    start(AGENT, "static", "--dir", D + "/a", "--to", f"127.0.0.1:{PORT}", D + "/file")


def next_window(wait: float = 5) -> float:
    time.sleep(wait)
    time.sleep(10.2 - time.time() % 10)
    return time.time()


sh(None, "ip link set lo up")
up()
switch, a, b, c = machines(3)
cart, search = guest(a, "v1", "10.1.1"), guest(b, "v1", "10.2.1")
ip = "10.0.0.4" if CONTROL else "10.0.0.3"
leases("10.1.1.2 cart", ip + " search")
probe(a, "pa")
probe(b, "pb")
pc = probe(c, "pc")
time.sleep(8)
pc.send_signal(signal.SIGKILL if MODE == "kill" else signal.SIGTERM)
pc.wait()
sh(c, "ip link del eth0")
sh(search, f"ip addr add {ip}/32 dev eth0")
sh(b, f"ip route add {ip}/32 via 10.2.1.2")
sh(a, f"ip route add {ip}/32 via 10.0.0.2")
serve(search, 8080)
if MODE == "kill":
    t0 = next_window(20)
    call(cart, ip, 8080, 200, 0.5)
    while not api(f"edges?from={iso(t0)}&to={iso(time.time())}")["edges"] and time.time() < t0 + 100:
        time.sleep(0.5)
    print("first edge after", round(time.time() - t0), "s")
    verdict(time.time() > t0 + 30, "calls between two healthy pods take a minute to show")
t0 = next_window(20)
assert call(cart, ip, 8080, 120, 0.5).read() == "x" * 120
edges, notices = final(t0 + 40, time.time())
verdict(notices, "every window has probe_blind, though all calls are between probed pods")
