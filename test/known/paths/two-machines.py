#!/usr/bin/env python3
"""Plays the scene that its argument names, on two machines and their probes. Needs root. CONTROL=1 leaves the scene's trigger out."""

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

if not os.environ.get("INSIDE"):  # All of it runs in a network namespace of its own, which has no route out.
    os.environ["INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])

LM, AGENT, PORT = os.environ["LEASEMAP"], os.environ["LEASEMAP_AGENT"], os.environ["PORT"]
CONTROL, D, kids, owners = os.environ.get("CONTROL") == "1", tempfile.mkdtemp(), [], []
CALL = ("app", "server")


def start(*command):
    kids.append(sp.Popen(command, stderr=open(D + "/log", "a")))
    return kids[-1]


def enter(ns):
    return ["nsenter", "-t", str(ns), "-n"] if ns else []


def sh(ns, *lines):
    sp.run([*enter(ns), "sh", "-ec", "\n".join(lines)], check=True)


def python(ns, text):
    return [*enter(ns), sys.executable, "-c", "from socket import *\nimport struct, time\n" + text]


def run(ns, text):
    sp.run(python(ns, text), check=True, timeout=60)


def namespace():
    ns = start("unshare", "-n", "sleep", "400").pid
    while os.readlink(f"/proc/{ns}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.01)
    sh(ns, "ip link set lo up", "sysctl -qw net.ipv4.ip_forward=1", "iptables -A FORWARD -m conntrack --ctstate NEW")
    return ns


def lan(name, addresses):
    "Gives each namespace a card with its address, on one switch."
    sh(None, f"ip link add {name} up type veth peer name {name}p", f"ip link set {name}p up")
    for ns, address in addresses.items():
        sh(None, f"ip link add {name}0 link {name} type macvlan mode bridge", f"ip link set {name}0 netns {ns}")
        sh(ns, f"ip address add {address}/24 dev {name}0", f"ip link set {name}0 up")


def guest(host, net, service):
    "Returns a container at NET.2, behind a veth of the host."
    ns = namespace()
    sh(host, f"ip link add {service} up type veth peer name eth0 netns {ns}", f"ip address add {net}.1/24 dev {service}")
    sh(ns, f"ip address add {net}.2/24 dev eth0", "ip link set eth0 up", f"ip route add default via {net}.1")
    owners.append(f"{net}.2 {service}")
    return ns


def neighbour(router, net, service):
    "Returns a machine with no probe at NET.2, on another card of the router."
    ns = namespace()
    lan(service, {router: net + ".1", ns: net + ".2"})
    sh(ns, f"ip route add default via {net}.1")
    owners.append(f"{net}.2 {service}")
    return ns


def echo(ns):
    start(*python(ns, "s=create_server(('',80))\nwhile c:=s.accept()[0]:\n while d:=c.recv(9): c.send(d)\n c.close()"))


def sink(ns, port):
    start(*python(ns, f"s=socket(type=SOCK_DGRAM); s.bind(('',{port})); time.sleep(400)"))


def connect(ns, address, port=80):
    run(ns, f"for _ in range(10): create_connection(('{address}',{port}),2).close(); time.sleep(.2)")


def send(ns, address, port, gap=0.2):
    run(ns, f"for s in [socket(type=SOCK_DGRAM) for _ in range(10)]: s.sendto(b'x',('{address}',{port})); time.sleep({gap})")


def watch(*machines, flags=()):
    "Starts the agents, and returns the probes once a new window has begun."
    global began
    with open(D + "/file", "w") as f:
        f.write("\n".join(owners) + "\n")
    to = ["--to", f"127.0.0.1:{PORT}"]
    start(AGENT, "static", *to, "--dir", D + "/static", D + "/file")
    probes = [start(AGENT, "probe", *to, *flags, "--dir", f"{D}/{ns}", "--node", f"m{ns}", "--netns", f"/proc/{ns}/ns/net") for ns in machines]
    time.sleep(12)
    time.sleep(10.2 - time.time() % 10)
    began = time.time()
    return probes


def final(ended=None):
    "Returns the final edges as (flows, failed), the possible callers, and the codes of the warnings."
    since, until = (datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ") for t in (began, ended or time.time()))
    for _ in range(200):
        a = json.load(urllib.request.urlopen(f"http://127.0.0.1:{PORT}/v1/edges?from={since}&to={until}", timeout=20))
        if a["windows"] and all(w["state"] == "final" for w in a["windows"]) and time.time() > began + 45:  # A notice can follow finality.
            edges = {(e["caller"], e["callee"]): (e["flows"], e.get("failed", 0)) for e in a["edges"]}
            possible = {(p["caller"], p["callee"]): p.get("failed", False) for p in a.get("possible_callers") or []}
            warnings = [w["code"] for w in a.get("warnings") or []]
            print("final edges (flows, failed):", edges, "\npossible callers (failed):", possible, "\nwarnings:", warnings)
            return edges, possible, warnings
        time.sleep(1)
    raise TimeoutError(open(D + "/log").read()[-2000:])


def refused_datagrams(a, b):
    "a UDP server on port 51820 is down, and no answer shows a failure"
    app = guest(a, "10.1.0", "app")
    echo(guest(b, "10.2.0", "server"))
    owners.append("10.2.0.1 node-b")
    watch(a, b)
    connect(b, "10.2.0.2")  # Its machine's health checks pass.
    send(app, "10.2.0.2", 5182 if CONTROL else 51820, gap=1.1)
    edges, possible, warnings = final()
    return edges.get(CALL) != (10, 10) and not possible.get(CALL) and not warnings


def published_datagrams(a, b):
    "a container calls a UDP port that is published on 32768, and is not even a possible caller of its server"
    app, port = guest(a, "10.1.0", "app"), 30000 if CONTROL else 32768
    sink(guest(b, "10.2.0", "server"), 8125)
    sh(a, "iptables -t nat -A POSTROUTING -o lan0 -j MASQUERADE")
    sh(b, f"iptables -t nat -A PREROUTING -p udp --dport {port} -j DNAT --to 10.2.0.2:8125")
    watch(a, b)
    send(app, "192.168.0.2", port)
    edges, possible, _ = final()
    return CALL not in edges and CALL not in possible


def two_routers(a, b):
    "a router changes a call's destination, the next counts it again, and nothing says so"
    app = neighbour(a, "10.1.0", "app")
    echo(neighbour(b, "10.2.0", "server"))
    sh(a, "iptables -t nat -A PREROUTING -d 10.1.0.1 -j DNAT --to 10.2.0.2")
    watch(a, b, flags=["--unprobed", "10.1.0.2,10.2.0.2"])
    connect(app, "10.2.0.2" if CONTROL else "10.1.0.1")
    edges, _, warnings = final()
    return edges != {CALL: (10, 0)} and not warnings


def router_and_gateway(a, b):
    "a router counts a call to the internet, the gateway that masquerades it does so again, and nothing says so"
    app = neighbour(a, "10.1.0", "app")
    echo(neighbour(b, "203.0.113", "server"))
    if not CONTROL:
        sh(b, "iptables -t nat -A POSTROUTING -o server0 -j MASQUERADE")
    watch(a, b, flags=["--unprobed", "10.1.0.2"])
    connect(app, "203.0.113.2")
    edges, _, warnings = final()
    return edges != {CALL: (10, 0)} and not warnings


def wide_port_range(a, b):
    "about half of the datagrams of a client whose ports start at 1024 are in no total, and nothing says so"
    app = guest(a, "10.1.0", "app")
    sink(guest(b, "10.2.0", "server"), 8125)
    watch(a, b)
    ports = range(32768, 60768, 700) if CONTROL else range(1024, 65024, 1600)
    run(app, f"for port in {ports}: s=socket(type=SOCK_DGRAM); s.bind(('',port)); s.sendto(b'x',('10.2.0.2',8125))")
    edges, possible, warnings = final()
    return edges != {CALL: (40, 0)} and CALL not in possible and not warnings


def deleted_entries(a, b):
    "datagrams whose conntrack entries are deleted within a second are in no total"
    app = guest(a, "10.1.0", "app")
    sink(guest(b, "10.2.0", "server"), 8125)
    watch(a, b)
    send(app, "10.2.0.2", 8125)
    time.sleep(3)
    send(app, "10.2.0.2", 8125, gap=0)
    if not CONTROL:  # As `conntrack -F` does. The call that follows keeps the table from seeming to be off.
        flush = "s=socket(AF_NETLINK,SOCK_RAW,12); s.send(struct.pack('IHHIIBBH',20,0x102,5,1,0,AF_INET,0,0)); s.recv(99)"
        run(a, flush + "; socket(type=SOCK_DGRAM).sendto(b'x',('127.0.0.1',9))")
    edges, _, warnings = final()
    return edges != {CALL: (20, 0)} and not warnings


def paused_probe(a, b):
    "a probe that is paused for 2 s loses a pooled connection's call"
    app = guest(a, "10.1.0", "app")
    echo(guest(b, "10.2.0", "server"))
    probe, _ = watch(a, b)
    pause = 0 if CONTROL else int(signal.SIGSTOP)
    run(app, f"import os; s=create_connection(('10.2.0.2',80)); time.sleep(12); os.kill({probe.pid},{pause}); s.send(b'x'); s.recv(1); time.sleep(2)")
    probe.send_signal(signal.SIGCONT)
    return final()[0] != {CALL: (2, 0)}


def nested_masquerade(a, b):
    "a host that masquerades a probed guest's call to a published port is a possible caller"
    app = guest(a, "10.1.0", "app")
    echo(guest(b, "10.2.0", "server"))
    sh(a, "iptables -t nat -A POSTROUTING -o lan0 -j MASQUERADE")
    sh(b, "iptables -t nat -A PREROUTING -p tcp --dport 80 -j DNAT --to 10.2.0.2")
    watch(a, b, *([] if CONTROL else [app]))
    connect(app, "192.168.0.2")
    return ("node-a", "server") in final()[1]


def outsider_to_guest(a, b):
    "a call that a host masquerades to a probed guest's published port ends at that guest, with no notice"
    app, vm = neighbour(b, "10.9.0", "app"), guest(b, "10.2.0", "vm")
    echo(guest(vm, "172.17.0", "server"))
    owners.append("10.2.0.1 node-b")
    sh(vm, "iptables -t nat -A PREROUTING -p tcp --dport 80 -j DNAT --to 172.17.0.2")
    sh(b, "iptables -t nat -A PREROUTING -p tcp --dport 80 -j DNAT --to 10.2.0.2")
    if not CONTROL:
        sh(b, "iptables -t nat -A POSTROUTING -o vm -j MASQUERADE")
    watch(a, b, vm, flags=["--unprobed", "10.9.0.2"])
    connect(app, "10.9.0.1")
    edges, possible, warnings = final()
    return CALL not in edges and CALL not in possible and not warnings


def stopped_guest(a, b):
    "calls to a published port of a guest whose probe has stopped end at that guest, with no notice"
    app, vm = guest(a, "10.1.0", "app"), guest(b, "10.2.0", "vm")
    echo(guest(vm, "172.17.0", "server"))
    sh(vm, "iptables -t nat -A PREROUTING -p tcp --dport 80 -j DNAT --to 172.17.0.2")
    probe = watch(a, b, vm)[2]
    if not CONTROL:
        probe.terminate()
        probe.wait()
    time.sleep(15)
    connect(app, "10.2.0.2")
    edges, possible, warnings = final()
    return CALL not in edges and CALL not in possible and not warnings


def never_probed(a, b):
    "calls to a published port of a machine in --probed that never had a probe end at that machine, with no notice"
    app = guest(a, "10.1.0", "app")
    echo(guest(b, "10.2.0", "server"))
    sh(b, "iptables -t nat -A PREROUTING -p tcp --dport 80 -j DNAT --to 10.2.0.2")
    watch(a, *([b] if CONTROL else []))
    connect(app, "192.168.0.2")
    edges, possible, warnings = final()
    return CALL not in edges and CALL not in possible and not warnings


def balancer_beside_direct(a, b):
    "calls through a load balancer are not shown for its backend, since their caller also calls that directly"
    app, balancer = guest(a, "10.1.0", "app"), namespace()
    echo(guest(b, "10.2.0", "server"))
    lan("near", {a: "192.168.1.1", balancer: "192.168.1.9"})
    lan("far", {b: "192.168.2.2", balancer: "192.168.2.9"})
    owners.append("192.168.1.9 balancer")
    sh(balancer, "ip route add default via 192.168.1.1", "ip route add 10.2.0.0/24 via 192.168.2.2")
    sh(balancer, "iptables -t nat -A PREROUTING -d 192.168.1.9 -j DNAT --to 10.2.0.2")
    sh(a, "ip route replace default via 192.168.1.9")
    sh(b, "ip route replace default via 192.168.2.9")
    watch(a, b, flags=["--unprobed", "192.168.1.9"])
    connect(app, "192.168.1.9")
    if not CONTROL:
        connect(app, "10.2.0.2")
    edges, possible, warnings = final()
    return edges.get(CALL) != (20, 0) and CALL not in possible and not warnings


def killed_before_the_check(a, b):
    "calls from outside --probed count twice, and nothing says so since a probe was killed before it could check them"
    app = guest(a, "10.1.0", "app")
    sink(guest(b, "10.2.0", "server"), 8125)
    _, second = watch(a, b, flags=["--probed", "192.168.0.0/24"])
    time.sleep(8)
    send(app, "10.2.0.2", 8125, gap=0)
    ended = time.time()
    time.sleep(4.5)  # The kill's own notice then falls on the next window.
    if not CONTROL:
        second.kill()
        second.wait()
        start(*second.args)
    edges, _, warnings = final(ended)
    return edges != {CALL: (10, 0)} and not warnings


def untracked_server(a, b):
    "a UDP server whose machine does not track it is a possible caller of its client"
    app = guest(a, "10.1.0", "app")
    start(*python(guest(b, "10.2.0", "server"), "s=socket(type=SOCK_DGRAM); s.bind(('',9000)); s.sendto(*s.recvfrom(9))"))
    if not CONTROL:
        sh(b, "iptables -t raw -A PREROUTING -p udp -j CT --notrack")
    watch(a, b)
    run(app, "s=socket(type=SOCK_DGRAM); s.sendto(b'x',('10.2.0.2',9000)); s.recv(9)")
    return ("server", "app") in final()[1]


def dropped_queries(a, b):
    "DNS queries that a firewall drops behind a published port fail at the machine, and not at their server"
    app = guest(a, "10.1.0", "app")
    sink(guest(b, "10.2.0", "server"), 53)
    sh(b, "iptables -t nat -A PREROUTING -p udp --dport 53 -j DNAT --to 10.2.0.2")
    if not CONTROL:
        sh(b, "iptables -A FORWARD -p udp -j DROP")
    watch(a, b)
    query = bytes.fromhex("000101000001000000000000 016100 00010001")
    run(app, f"for s in [socket(type=SOCK_DGRAM) for _ in range(10)]: s.sendto({query},('192.168.0.2',53))")
    edges, possible, warnings = final()
    return edges != {CALL: (10, 10)} and CALL not in possible and not warnings


def main():
    sh(None, "ip link set lo up")
    sp.run([LM, "up", "--dir", D + "/map", "--port", PORT], check=True, capture_output=True)
    a, b = namespace(), namespace()
    lan("lan", {a: "192.168.0.1", b: "192.168.0.2"})
    sh(a, "ip route add default via 192.168.0.2")
    sh(b, "ip route add default via 192.168.0.1")
    owners.extend(["192.168.0.1 node-a", "192.168.0.2 node-b"])
    scene = globals()[sys.argv[1].replace("-", "_")]
    shown = scene(a, b)
    print("BUG: " + scene.__doc__ if shown else "OK: the bug did not show")
    return int(shown)


try:
    code = main()
except Exception:
    traceback.print_exc()
    code = 2
finally:
    for kid in kids:
        kid.kill()
        kid.wait()
    sp.run([LM, "down", "--dir", D + "/map"], capture_output=True)
    shutil.rmtree(D, ignore_errors=True)
sys.exit(code)
