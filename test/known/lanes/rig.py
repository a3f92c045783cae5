"""A small fleet of network namespaces, a cluster and its agents. Needs root, ip, iptables, nft, nsenter and unshare.

Importing it moves the script into a network namespace of its own, which has no route out. No namespace has a name,
so all of them go with their processes."""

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

if not os.environ.get("INSIDE"):
    os.environ["INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, "-B", "-u", *sys.argv])

LM, AGENT, PORT = os.environ["LEASEMAP"], os.environ["LEASEMAP_AGENT"], int(os.environ["PORT"])
CONTROL, D, kids, owners = os.environ.get("CONTROL") == "1", tempfile.mkdtemp(), [], []
os.environ["PATH"] += ":/usr/sbin:/sbin"
TO = ["--to", ",".join(f"127.0.0.1:{PORT + i}" for i in range(3))]
QUERY = bytes.fromhex("000101000001000000000000 016100 00010001")


def start(*command, log="log", **more):
    kids.append(sp.Popen(command, stderr=open(f"{D}/{log}", "a"), **more))
    return kids[-1]


def enter(ns):
    return ["nsenter", "-t", str(ns), "-n"] if ns else []


def sh(ns, *lines):
    sp.run([*enter(ns), "sh", "-ec", "\n".join(lines)], check=True)


def python(ns, text):
    return [*enter(ns), sys.executable, "-c", "from socket import *\nimport os, struct, threading, time\n" + text]


def run(ns, text, timeout=280):
    return sp.run(python(ns, text), check=True, timeout=timeout, stdout=sp.PIPE, text=True).stdout.strip()


def namespace():
    "Returns a namespace that forwards packets and has conntrack on."
    ns = start("unshare", "-n", "sleep", "1500").pid
    while os.readlink(f"/proc/{ns}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.01)
    sh(ns, "ip link set lo up", "sysctl -qw net.ipv4.ip_forward=1 net.bridge.bridge-nf-call-iptables=1", "iptables -A FORWARD -m conntrack --ctstate NEW")
    return ns


def lan(name, addresses):
    "Gives each namespace a card, NAME0, with its address, on one switch."
    sh(None, f"ip link add {name} up type veth peer name {name}p", f"ip link set {name}p up")
    for ns, address in addresses.items():
        sh(None, f"ip link add {name}0 link {name} type macvlan mode bridge", f"ip link set {name}0 netns {ns}")
        sh(ns, f"ip address add {address}/24 dev {name}0", f"ip link set {name}0 up")


def two_machines():
    a, b = namespace(), namespace()
    lan("lan", {a: "192.168.0.1", b: "192.168.0.2"})
    sh(a, "ip route add default via 192.168.0.2")
    sh(b, "ip route add default via 192.168.0.1")
    owners.extend(["192.168.0.1 node-a", "192.168.0.2 node-b"])
    return a, b


def guest(host, net, service):
    "Returns a container at NET.2, behind a veth of the host."
    ns = namespace()
    sh(host, f"ip link add v{ns} up type veth peer name eth0 netns {ns}", f"ip address add {net}.1/24 dev v{ns}")
    sh(ns, f"ip address add {net}.2/24 dev eth0", "ip link set eth0 up", f"ip route add default via {net}.1")
    owners.append(f"{net}.2 {service}")
    return ns


def bridge(host, address, name="br0"):
    sh(
        host,
        f"ip link add {name} up address 02:00:00:{':'.join('%02x' % int(n) for n in address.split('.')[1:])} type bridge",
        f"ip address add {address}/24 dev {name}",
    )


def bridged(host, address, service, name="br0"):
    "Returns a guest on the host's bridge, whose gateway is the first address of its /24."
    ns = namespace()
    sh(host, f"ip link add v{ns} up master {name} type veth peer name eth0 netns {ns}")
    sh(ns, f"ip address add {address}/24 dev eth0", "ip link set eth0 up", f"ip route add default via {address.rsplit('.', 1)[0]}.1")
    owners.append(f"{address} {service}")
    return ns


def neighbour(router, net, service):
    "Returns a machine with no probe at NET.2, on another card of the router."
    ns = namespace()
    lan(service, {router: net + ".1", ns: net + ".2"})
    sh(ns, f"ip route add default via {net}.1")
    owners.append(f"{net}.2 {service}")
    return ns


def echo(ns, port=80):
    return start(
        *python(
            ns,
            f"""s=create_server(('',{port}),backlog=1024)
def serve(c):
 with c:
  while d:=c.recv(99): c.send(d)
while True: threading.Thread(target=serve,args=s.accept()[:1],daemon=True).start()""",
        )
    )


def sink(ns, port):
    return start(*python(ns, f"s=socket(type=SOCK_DGRAM); s.bind(('',{port}))\nwhile True: s.recv(9)"))


def resolver(ns, port=53):
    return start(*python(ns, f"s=socket(type=SOCK_DGRAM); s.bind(('',{port}))\nwhile True: d,a=s.recvfrom(999); s.sendto(d[:2]+b'\\x81'+d[3:],a)"))


def connecting(address, port, count, gap):
    return f"""good=0
for _ in range({count}):
 try: create_connection(('{address}',{port}),4).close(); good+=1
 except OSError: pass
 time.sleep({gap})
print(good)"""


def connect(ns, address, port=80, count=10, gap=0.2):
    "Opens connections one after another, and returns how many were accepted."
    return int(run(ns, connecting(address, port, count, gap)))


def probe(ns, *flags, **more):
    return start(AGENT, "probe", *TO, *flags, "--dir", f"{D}/{ns}", "--node", f"m{ns}", "--netns", f"/proc/{ns}/ns/net", log=f"probe-{ns}", **more)


def next_window():
    time.sleep(10.2 - time.time() % 10)
    return time.time()


def watch(*machines, flags=()):
    "Starts the agents, and returns the probes once they have heard of each other."
    with open(D + "/file", "w") as f:
        f.write("\n".join(owners) + "\n")
    start(AGENT, "static", *TO, "--dir", D + "/static", D + "/file")
    probes = [probe(ns, *flags) for ns in machines]
    time.sleep(12)
    assert all(p.poll() is None for p in probes), "a probe did not start"
    return probes


def probe_starts():
    "Waits until each probe reports calls, and returns when each began to."

    def start_of(log):
        for _ in range(600):
            with open(f"{D}/{log}") as f:
                if lines := [line for line in f if '"reporting calls"' in line]:
                    return datetime.fromisoformat(json.loads(lines[0])["time"]).timestamp()
            time.sleep(0.1)
        raise TimeoutError(log + " did not start")

    return [start_of(log) for log in os.listdir(D) if log.startswith("probe-")]


def stamp(t):
    return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def get(path, node=0):
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{PORT + node}{path}", timeout=20))


def final(began, ended, more="", grace=50, quiet=False):
    """Returns the final edges as (flows, failed), the possible callers, and the codes of the warnings.
    It asks no sooner than grace seconds after the range, since a notice can follow finality."""
    time.sleep(max(0, ended + grace - time.time()))
    for _ in range(150):
        a = get(f"/v1/edges?limit=0&from={stamp(began)}&to={stamp(ended)}{more}")
        if a["windows"] and all(w["state"] == "final" for w in a["windows"]) and not a.get("stale"):
            edges = {(e["caller"], e["callee"]): (e["flows"], e.get("failed", 0)) for e in a["edges"]}
            possible = {
                (p["caller"], p.get("callee")): p.get("failed", False) for p in sorted(a.get("possible_callers") or [], key=lambda p: p.get("failed", False))
            }
            warnings = [w["code"] for w in a.get("warnings") or []]
            if not quiet:
                print(f"final edges{more} (flows, failed):", edges, "\n possible callers (failed):", possible, "\n warnings:", warnings)
                for w in a.get("warnings") or []:
                    print("  ", w["message"][:300])
            final.answer = a
            return edges, possible, warnings
        time.sleep(1)
    raise TimeoutError("the windows did not become final")


def play(scene):
    "Runs a scene, which returns whether its bug showed, and exits."
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    code = 2
    try:
        sh(None, "ip link set lo up")
        sp.run([LM, "up", "--dir", D + "/map", "--port", str(PORT)], check=True, capture_output=True)
        code = int(bool(scene()))
    except Exception:
        traceback.print_exc()
    finally:
        for kid in kids:
            kid.kill()
            kid.wait()
        sp.run([LM, "down", "--dir", D + "/map"], capture_output=True)
        if os.environ.get("VERBOSE"):
            sp.run(f"tail -n 12 {D}/log {D}/probe-* | cut -c1-260", shell=True)
        shutil.rmtree(D, ignore_errors=True)
    print(["OK: the bug did not show", "BUG: " + (scene.__doc__ or scene.__name__), "The harness failed"][code])
    sys.exit(code)
