"""Nodes of two zones are drained, and one's successor has a full disk. Then zone a is lost.
CONTROL=1 fills no disk."""

from zrig import *


def test():
    ns = [Node(n, i) for i, n in enumerate(["a1", "b1", "c1", "a2", "b2"])]
    a1, b1, c1, a2, b2 = ns
    disk(b2)
    for n in ns[:3]:
        n.start("--create", *peers(ns[:3]), *FAST, "--zone", n.name[0])
    healthy(ns[:3])
    spawn("fleet.log", LEASEMAP, "simulate", "--to", c1.to, "--rate", 20000, "--scale", 0.02, "--duration", "3m", "--progress", "stated")
    time.sleep(10)
    if not CONTROL:
        fill(b2, 100)
    for old, new in (b1, b2), (a1, a2):
        new.start(*peers(ns[:3]), *FAST, "--zone", new.name[0])
        until("the join", lambda: new.name in [m["name"] for m in c1.status()["nodes"]])
        time.sleep(3)
        spawn("drain.log", LEASEMAP, "nodes", "drain", old.name, "--to", c1.to)
        time.sleep(3)
    time.sleep(20)
    tell(c1)
    a1.kill(), a2.kill()
    time.sleep(8)
    stuck = lambda: [g["name"] for g in c1.status()["groups"] if g.get("leader") not in ("b1", "b2", "c1")]
    well = until("", lambda: not stuck(), 30, must=False)
    tell(c1)
    return not well and f"zones b and c are up, and these have no leader: {stuck()}"


main(test)
