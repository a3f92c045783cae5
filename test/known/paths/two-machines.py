#!/usr/bin/env python3
"""Plays the scene that its argument names, on two machines and their probes. Needs root. CONTROL=1 leaves the scene's trigger out."""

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

if not os.environ.get("INSIDE"):  # All of it runs in a network namespace of its own, which has no route out.
    os.environ["INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])

LM, AGENT, PORT = os.environ["LEASEMAP"], os.environ["LEASEMAP_AGENT"], os.environ["PORT"]
CONTROL, D, kids, owners = os.environ.get("CONTROL") == "1", tempfile.mkdtemp(), [], []
CALL, TO = ("app", "server"), ["--to", f"127.0.0.1:{PORT}"]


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


def echo(ns):
    start(*python(ns, "s=create_server(('',80))\nwhile c:=s.accept()[0]:\n while d:=c.recv(9): c.send(d)\n c.close()"))


def connect(ns, address, port=80):
    run(ns, f"for _ in range(10): create_connection(('{address}',{port}),2).close(); time.sleep(.2)")


def probe(ns):
    return start(AGENT, "probe", *TO, "--dir", f"{D}/{ns}", "--node", f"m{ns}", "--netns", f"/proc/{ns}/ns/net")


def write_owners():
    with open(D + "/file", "w") as f:
        f.write("\n".join(owners) + "\n")


def watch(*machines):
    "Starts the agents, and returns the probes once a new window has begun."
    global began
    write_owners()
    start(AGENT, "static", *TO, "--dir", D + "/static", D + "/file")
    probes = [probe(ns) for ns in machines]
    time.sleep(12)
    time.sleep(10.2 - time.time() % 10)
    began = time.time()
    return probes


def final(question=""):
    "Returns the final edges as (flows, failed), the possible callers, and the codes of the warnings."
    since, until = (datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ") for t in (began, time.time()))
    for _ in range(200):
        a = json.load(urllib.request.urlopen(f"http://127.0.0.1:{PORT}/v1/edges?from={since}&to={until}{question}", timeout=20))
        if a["windows"] and all(w["state"] == "final" for w in a["windows"]) and time.time() > began + 45:  # A notice can follow finality.
            edges = {(e["caller"], e["callee"]): (e["flows"], e.get("failed", 0)) for e in a["edges"]}
            possible = {(p["caller"], p["callee"]): p.get("failed", False) for p in a.get("possible_callers") or []}
            warnings = [w["code"] for w in a.get("warnings") or []]
            print("final edges (flows, failed):", edges, "\npossible callers (failed):", possible, "\nwarnings:", warnings)
            return edges, possible, warnings
        time.sleep(1)
    raise TimeoutError(open(D + "/log").read()[-2000:])


def call_published_port(a, b):
    app = guest(a, "10.1.0", "app")
    echo(guest(b, "10.2.0", "server"))
    sh(b, "iptables -t nat -A PREROUTING -p tcp --dport 80 -j DNAT --to 10.2.0.2")
    watch(a, *([b] if CONTROL else []))
    connect(app, "192.168.0.2")


def is_hidden(question=""):
    edges, possible, warnings = final(question)
    return CALL not in edges and CALL not in possible and not warnings


def never_probed(a, b):
    "calls to a published port of a machine that never had a probe don't count once at that machine, or its backend gets an all-clear"
    call_published_port(a, b)
    return final()[0] != {CALL if CONTROL else ("app", "node-b"): (10, 0)} or is_hidden("&callee=server")


def probed_later(a, b):
    "once that machine gets a probe, the backend has a final all-clear for the time before"
    call_published_port(a, b)
    time.sleep(10)
    if not CONTROL:
        probe(b)
    return is_hidden("&callee=server")


def virtual_ip(a, b):
    "a service whose virtual IP is in a static file is said to be on a machine with no probe"
    app = guest(a, "10.1.0", "app")
    echo(guest(b, "10.2.0", "server"))
    owners.extend([] if CONTROL else ["10.96.0.5 server"])
    sh(a, "iptables -t nat -A PREROUTING -d 10.96.0.5 -j DNAT --to 10.2.0.2")
    watch(a, b)
    connect(app, "10.96.0.5")
    time.sleep(45)
    return "callee_unprobed" in final("&callee=server")[2]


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
