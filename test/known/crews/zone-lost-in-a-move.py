#!/usr/bin/env python3
"""Six nodes in three zones. Zone a is lost just after `nodes drain` or `resume` of one of its nodes. Up to 25 tries, of 10 s each.
A proxy adds 20 ms to each link.
CONTROL=1 lets each move end first. HICCUP=1 also pauses a node of zone b until zone a goes, which widens the moment."""

import os
import random
import signal
import time

import rig

HICCUP = os.environ.get("HICCUP")


def test():
    c = rig.Cluster(proxied=True)
    c.delay = float(os.environ.get("DELAY", 0.02))
    c.create(list("abcabc"))
    c.static("10.0.0.1 web\n10.0.0.2 db\n")
    probes = [rig.Probe(c, f"p{k}", lambda t: [rig.flow(t, "10.0.0.1", "10.0.0.2")]) for k in range(6)]
    lost = [i for i in c.nodes if c.zones[i] == "a"]
    leaderless = lambda: [g["name"] for g in c.status(2)["groups"] if g.get("leader") not in [f"n{i}" for i in c.live()]]
    for n in range(25):
        time.sleep(3)
        if HICCUP and not rig.CONTROL:
            c.nodes[4].send_signal(signal.SIGSTOP)
            time.sleep(1.2)
        c.send("/v1/nodes", {"name": "n0", "action": "drain"}, node=2)
        if rig.CONTROL:
            rig.until("the drain", lambda: c.status(2)["nodes"][0]["copies"] == 0)
        wait = random.uniform(0.05, 1.5)
        time.sleep(wait)
        c.stop(*lost)
        c.nodes[4].send_signal(signal.SIGCONT)
        time.sleep(3)
        rig.say(f"try {n}: zone lost {wait:.2f} s into the drain")
        if not rig.until("", lambda: not leaderless(), 40, False):
            s = c.status(2)
            rig.say(s["problems"], "probes stuck:", sum(p.acks[-1] < time.time() - 20 for p in probes))
            rig.say(c.cli("nodes", "override", "n2", "--accept-data-loss", check=False, to=c.addr(2)).text)
            rig.say(c.cli("backup", rig.path("b.tar"), check=False, to=c.addr(2)).text)
            rig.say(c.cli("nodes", "remove", "n3", check=False, to=c.addr(2), timeout=60).text)
            return f"four nodes in two zones are up, and for 40 s these have had no leader: {leaderless()}"
        for i in lost:
            c.start(i)
        c.wait_healthy()
        c.cli("nodes", "resume", "n0")
        rig.until("the copies' return", lambda: c.status(2)["nodes"][0]["copies"] >= 6)


rig.main(test)
