"""A dead probe ends an outage. Usage: probe-dies.py scraper|replica

scraper (gongs-5): db's virtual IP rejects web for 20 s, and then web's probe dies. A scraper reaches another port every 15 s. 40 minutes pass.
replica (gongs-6): web's workloads on one of two machines can't reach db. After 2 minutes that machine's probe dies.
CONTROL=1: the probe goes on, and shows the failures.
"""

from rig import *

HOW = (sys.argv + ["scraper"])[1]


def play():
    c = Cluster("--silence", "10s")
    now = int(time.time()) // 10 * 10
    dies = now - 2400
    f = Fleet(dies - 600)
    if HOW == "scraper":
        f.service("vip", "front"), f.route("vip", 81, "db")
        f.calls("web", "db", lambda t: 2 * (t < dies - 20), probe="a")
        f.calls("web", "vip", lambda t: 2 * (t >= dies - 20), 1, port=81, probe="a")
        f.calls("scraper", "db", lambda t: int(t % 15 == 0), port=9100, probe="b")
    else:
        f.calls("web", "db", 2, during((dies - 120, now + HOUR)), probe="a")
        f.calls("web", "db", 2, probe="b")
    c.send_leases(f, f.start - 100)
    c.send_flows(f, now if CONTROL else dies, "a"), c.send_flows(f, now, "b")
    c.live(f, running=lambda name, t: CONTROL or name != "a")
    c.wait(now - 60)
    found = c.outages(f.start)
    print(*(brief(o, dies) for o in found), sep="\n")
    need(found, "there is an outage")
    return None if "db" in c.scrape()[1] else "the outage is final as recovered, though the probe that showed its failures is still missing"


main(play)
