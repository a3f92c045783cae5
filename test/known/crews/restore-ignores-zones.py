#!/usr/bin/env python3
"""A backup is restored onto six founders in three zones, and a zone is lost once status says healthy.
CONTROL=1 founds an empty cluster in the same way."""

import collections
import time

import rig


def test():
    old = rig.Cluster("old").create()
    old.cli("backup", rig.path("b.tar"))
    old.stop()
    zones = list("aabbcc")
    c = rig.Cluster("new", 20, proxied=True)
    c.delay = 0.02  # So that the moves take a while, as a real backup's would.
    c.wait_healthy = lambda: None
    c.create(zones) if rig.CONTROL else c.restore(rig.path("b.tar"), zones)
    s = rig.until("health", lambda: (s := c.status(2))["healthy"] and s)
    c.stop(0, 1)
    crowded = [g["name"] for g in s["groups"] if 2 * max(collections.Counter(zones[int(r[1])] for r in g["replicas"]).values()) > len(g["replicas"])]
    rig.say("status said healthy, with the troubles", s["troubles"], "and most copies of these in one zone:", crowded)
    time.sleep(3)
    leaderless = lambda: [g["name"] for g in c.status(2)["groups"] if g.get("leader") not in ("n2", "n3", "n4", "n5")]
    if not rig.until("", lambda: not leaderless(), 40, False):
        rig.say(c.status(2)["problems"])
        return f"two zones of three are up, and for 40 s these have had no leader: {leaderless()}"


rig.main(test)
