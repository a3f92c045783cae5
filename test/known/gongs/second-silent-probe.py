"""gongs-8: while one probe is silent, an outage is given up an hour after a second one, which showed it, dies.

Probe "old" went silent 23 minutes before. db is dead, and its caller's probe "a" dies 2 minutes into that. 95 minutes pass.
CONTROL=1: there is no probe "old".
"""

from rig import *


def play():
    c = Cluster("--silence", "10s")
    now = int(time.time()) // 10 * 10
    dies = now - 5700
    f = Fleet(dies - 1500)
    f.calls("web", "db", 2, during((dies - 120, now)), probe="a")
    f.calls("shop", "search", 0.3, probe="b")
    c.send_leases(f, f.start - 100) if CONTROL else (
        f.calls("batch", "search", 0.3, probe="old"),
        c.send_leases(f, f.start - 100),
        c.send_flows(f, f.start + 100, "old"),
    )
    c.send_flows(f, dies, "a"), c.send_flows(f, now, "b")
    c.live(f, running=lambda name, t: name not in ("a", "old"))
    c.wait(now - 60)
    found = c.outages(f.start)
    print(*(brief(o, dies) for o in found), sep="\n")
    need(found, "there is an outage")
    return None if "db" in c.scrape()[1] else "db's outage was given up, though no hour of it was watched"


main(play)
