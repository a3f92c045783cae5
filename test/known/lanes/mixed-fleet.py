#!/usr/bin/env python3
"""Compares each final window of three machines' mixed calls with what their clients recorded.

The arguments are a seed, a number of windows, and any of the faults kill, pause and stop. CONTROL=1 leaves one call out of the record.
GUESTS=1 leaves out the machines' own calls, which give every pause a notice."""

import collections
import random

from rig import *

SEED, WINDOWS, FAULTS = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]

SERVER = """
def talk(c):
 with c:
  while c.recv(9): c.send(NAME)
def accept(s):
 while True: threading.Thread(target=talk,args=s.accept()[:1]).start()
def receive(port,answers):
 s=socket(type=SOCK_DGRAM); s.bind(('',port))
 while True:
  d,a=s.recvfrom(99)
  if answers: s.sendto(d[:2]+b'\\x81'+d[3:12]+NAME,a)
for args in (53,True),(9000,True),(8125,False): threading.Thread(target=receive,args=args).start()
accept(create_server(('',80),backlog=1024))"""

# No call is near a window's edge. A kept socket is used once in each window, and so gives one flow.
CLIENT = """
import itertools, random
r,kept,ports=random.Random(SEED),{},itertools.count(FIRST_PORT)
def datagrams(to):
 s=socket(type=SOCK_DGRAM); s.bind(('',next(ports))); s.settimeout(2); s.connect(to); return s
def call(kind,name,ip,published):
 if kind=='port': kind,ip='tcp',published
 if kind=='udp-port': kind,ip='udp',published
 if kind=='tcp':
  with create_connection((ip,r.choice([30080,30081]) if ip==published else 80),2) as s: s.send(b'x'); return s.recv(99).decode(),0
 if kind=='pooled':
  s=kept[kind]=kept.get(kind) or create_connection((ip,80),2); s.send(b'x'); return s.recv(99).decode(),0
 if kind in('refused','dropped'):
  with socket() as s: s.settimeout(.02); assert s.connect_ex((ip,81 if kind=='refused' else 82)); return name,1
 if kind=='one-way':
  with datagrams((ip,8125)) as s: s.send(b'x'); return name,0
 s=kept.get(kind) or datagrams((ip,53 if kind=='dns' else 30900 if ip==published else 9000))
 if kind=='stream': kept[kind]=s
 s.send(r.randbytes(2)+QUERY[2:]); return s.recv(99)[12:].decode(),0
for w in range(WINDOWS):
 plan=[(r.uniform(1,8),r.choice(['tcp','port','refused','dropped','udp','udp-port','one-way','dns'])) for _ in range(r.randrange(15,50))]
 for at,kind in sorted(plan+[(3,'pooled'),(5,'stream')]):
  time.sleep(max(0,BEGAN+10*w+at-time.time())); t=time.time()
  print(t,*call(kind,*r.choice(TARGETS)),flush=True)"""


def build() -> tuple[list[int], list[tuple[int, str, int]]]:
    "Returns the machines, and each client's namespace, name and machine."
    machines, clients = [namespace() for _ in range(3)], []
    lan("lan", {m: f"192.168.0.{i}" for i, m in enumerate(machines, 1)})
    for i, m in enumerate(machines, 1):
        owners.append(f"192.168.0.{i} node{i}")
        clients += [(m, f"node{i}", i), (guest(m, f"10.{i}.1", f"pod{i}"), f"pod{i}", i), (guest(m, f"172.17.{i}", f"box{i}"), f"box{i}", i)]
        for net, name in (2, f"first{i}"), (3, f"second{i}"):
            start(*python(guest(m, f"10.{i}.{net}", name), f"NAME=b'{name}'" + SERVER))
        publish = f"iptables -t nat -A PREROUTING -d 192.168.0.{i}"
        sh(
            m,
            "ip route add default via 192.168.0.254",
            *[f"ip route add 10.{j}.0.0/16 via 192.168.0.{j}" for j in (1, 2, 3) if j != i],
            "iptables -t nat -A POSTROUTING -s 172.17.0.0/16 -o lan0 -j MASQUERADE",
            "iptables -A FORWARD -i lan0 -p tcp --dport 82 -j DROP",
            f"{publish} -p tcp --dport 30081 -m statistic --mode nth --every 2 --packet 0 -j DNAT --to 10.{i}.3.2:80",
            f"{publish} -p tcp --dport 30080:30081 -j DNAT --to 10.{i}.2.2:80",
            f"{publish} -p udp --dport 30900 -j DNAT --to 10.{i}.2.2:9000",
        )
    return machines, [c for c in clients if c[0] not in machines or not os.environ.get("GUESTS")]


def disturb(machines: list[int], probes: list[sp.Popen], until: float) -> None:
    r = random.Random(SEED)
    while FAULTS and time.time() + 45 < until:
        time.sleep(r.uniform(20, 45))
        i, fault, lasts = r.randrange(len(probes)), r.choice(FAULTS), r.uniform(0.3, 40)
        print(f"{fault} probe {i + 1} for {lasts:.1f} s, {until - time.time():.0f} s before the end")
        probes[i].send_signal({"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "stop": signal.SIGTERM}[fault])
        time.sleep(lasts)
        if fault == "pause":
            probes[i].send_signal(signal.SIGCONT)
        else:
            probes[i].wait()
            probes[i] = probe(machines[i])


def misdrawn_flows(edges: dict[tuple[str, str], tuple[int, int]], made: dict[tuple[str, str], tuple[int, int]]) -> int:
    "Counts the flows beyond a pair's calls. A call to a published port may end at the machine that was dialled, if it is missing from the backends there."
    beyond = 0
    for (caller, callee), (flows, _) in edges.items():
        if callee.startswith("node"):
            backends = [(caller, name + callee[4:]) for name in ("first", "second")]
            flows -= sum(made.get(pair, (0, 0))[0] - edges.get(pair, (0, 0))[0] for pair in backends)
        if "(unattributed)" not in (caller, callee):
            beyond += max(0, flows - made.get((caller, callee), (0, 0))[0])
    return beyond


def scene() -> bool:
    "a flow has a wrong owner, a window differs from the calls that were made with no notice, or a fleet with no fault has a warning"
    machines, clients = build()
    probes = watch(*machines)
    began, callers = next_window() // 10 * 10 + 10, {}
    for n, (ns, name, i) in enumerate(clients):
        targets = [(f"{s}{j}", f"10.{j}.{net}.2", f"192.168.0.{j}") for j in (1, 2, 3) if j != i for net, s in ((2, "first"), (3, "second"))]
        settings = f"SEED,FIRST_PORT,WINDOWS,BEGAN,TARGETS,QUERY={(f'{SEED}{name}', 33000 + 3000 * n, WINDOWS, began, targets, QUERY)}"
        with open(f"{D}/{name}", "w") as record:
            callers[name] = start(*python(ns, settings + CLIENT), stdout=record)
    disturb(machines, probes, began + 10 * WINDOWS)
    calls = []
    for name, caller in callers.items():
        assert caller.wait() == 0, name
        with open(f"{D}/{name}") as record:
            calls += [(name, *line.split()) for line in record]
    truth = collections.defaultdict(dict)
    for caller, at, callee, failed in calls[CONTROL:]:
        window = truth[(float(at) - began) // 10]
        flows, failures = window.get((caller, callee), (0, 0))
        window[caller, callee] = flows + 1, failures + int(failed)
    final(began, began + 10 * WINDOWS - 1, quiet=True)
    exact = noticed = silent = warned = counted = unattributed = misdrawn = 0
    for w in range(WINDOWS):
        edges, possible, warnings = final(began + 10 * w, began + 10 * w + 9, grace=0, quiet=True)
        wrong = {pair: (edges.get(pair), truth[w].get(pair)) for pair in edges | truth[w] if edges.get(pair) != truth[w].get(pair)}
        notice = bool(final.answer["windows"][0].get("notices"))
        exact, noticed, silent, warned = exact + (not wrong), noticed + notice, silent + (bool(wrong) and not notice), warned + bool(warnings or possible)
        counted += sum(flows for flows, _ in edges.values())
        unattributed += sum(flows for pair, (flows, _) in edges.items() if "(unattributed)" in pair)
        misdrawn += misdrawn_flows(edges, truth[w])
        if wrong and not notice or not wrong and (warnings or possible) or misdrawn_flows(edges, truth[w]):
            print(f"window {w}: (got, made) {wrong}, possible {possible}", [warning["message"] for warning in final.answer.get("warnings") or []])
    print(f"seed {SEED}: {len(calls)} calls, {WINDOWS} windows, {exact} exact, {noticed} with a notice, {silent} different in silence")
    print(f"seed {SEED}: {counted} flows, {unattributed} unattributed, {misdrawn} with a wrong owner")
    return silent > 0 or misdrawn > 0 or not FAULTS and warned > 0


play(scene)
