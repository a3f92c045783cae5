"""chimes-7: a gateway refuses its only caller, and does not page, since machines check its routed port. CONTROL=1: they check another port."""

from rig import *


def play():
    c = Cluster()
    now = int(time.time()) // 10 * 10
    start = now - 1200
    f = Fleet(start)
    f.route("gw", 80, "shop")
    for i in range(12):  # A balancer's checks, from each machine's address. None is relayed.
        f.calls(f"node:n{i}", "gw", 0.5, port=10254 if CONTROL else 80)
    f.calls("web", "shop", 0.2, refused=during((now - 600, now + HOUR)), via=("gw", 80))
    c.replay(f, now)
    found = c.outages(start, now)
    print(*(brief(o, now) for o in found), sep="\n")
    need(found, "there is an outage")
    return None if c.scrape()[1] else "every call of the only caller has been refused for 10 minutes, and nothing pages"


main(play)
