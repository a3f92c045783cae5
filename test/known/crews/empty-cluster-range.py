#!/usr/bin/env python3
"""An empty cluster gives a static line's time to a range. The argument names the story, and CONTROL=1 leaves its trigger out."""

import os
import sys
import time

import rig

AGENT, RANGE, LINE = rig.AGENT, "10.0.0.0/24 office\n", "10.0.0.4 job\n"


def owner(c: rig.Cluster, t: float) -> str:
    return c.get("/v1/whois", address="10.0.0.4", at=rig.stamp(t))["service"]


def passes(c: rig.Cluster, source: str, t: float) -> None:
    rig.until("progress", lambda: (s := c.sources().get(source, {})).get("progress") and rig.seconds(s["progress"]) > t)


def at_empty_cluster(t: float, source: str, *flags: str) -> str | None:
    new = rig.Cluster("new").create([""] * 3, "--await-leases", "ranges," + source)
    new.leases("ranges", events=[rig.acquire(t - 100, "10.0.0.0/24", "office")])
    rig.spawn("static.log", AGENT, "static", "--dir", rig.path("static"), "--to", new.to, *flags, rig.path("static.txt"))
    passes(new, source, time.time())
    return "the range has the line's time" if owner(new, t) == "office" else None


def old_directory() -> str | None:
    """heirs-7: the agent is upgraded from 0.5.0 on its way there. In the control it is new all along."""
    if not rig.CONTROL:
        rig.AGENT = os.environ["LEASEMAP_AGENT_OLD"]
    old = rig.Cluster("old").create()
    agent = old.static(RANGE + LINE)
    passes(old, "static", time.time())
    t = time.time()
    passes(old, "static", t)
    rig.write("static.txt", RANGE)
    passes(old, "static", time.time() + 8)
    agent.terminate(), agent.wait(), old.stop()
    return at_empty_cluster(t, "static")


def renamed() -> str | None:
    """heirs-9: the agent runs through the outage, and gets --cluster on its way there. In the control it gets none."""
    old = rig.Cluster("old").create()
    agent = old.static(LINE)
    passes(old, "static", time.time())
    old.stop()
    t = time.time() + 10
    time.sleep(70)  # The agent gives up a request after a minute, and then states more.
    agent.terminate(), agent.wait()
    return at_empty_cluster(t, "static") if rig.CONTROL else at_empty_cluster(t, "static-east", "--cluster", "east")


rig.main(globals()[sys.argv[1].replace("-", "_")])
