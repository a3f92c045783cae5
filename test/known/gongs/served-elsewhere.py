"""gongs-3: a page stays though its victim is served, by another way.

gw-a can't reach db. After 2 minutes web is moved to gw-b, and all its calls succeed for 13 minutes. A direct caller was always served.
With the argument hides, web itself dies 8 minutes after the move.
CONTROL=1: gw-a is mended, and web stays there.
"""

from rig import *


def play():
    c = Cluster()
    now = int(time.time()) // 10 * 10
    start, t0 = now - 1500, now - 900
    f = Fleet(start)
    f.route("gw-a", 81, "db"), f.route("gw-b", 81, "db")
    f.calls("other", "db", 5)
    f.calls("web", "db", lambda t: 10 * (CONTROL or t < t0 + 120), during((t0, t0 + 120)), via=("gw-a", 81))
    f.calls("web", "db", lambda t: 10 * (not CONTROL and t >= t0 + 120), via=("gw-b", 81))
    hides = sys.argv[1:] == ["hides"]
    f.calls("edge", "web", 10, during((t0 + 600, now + HOUR), share=hides))
    c.replay(f, now)
    found = c.outages(start, now)
    print(*(brief(o, now) for o in found), sep="\n")
    need(found, "there is an outage")
    if hides:
        return None if "web" in c.scrape()[1] else "web has been dead for 5 minutes, and only db pages, which has served it for 13"
    return "db pages, though all calls of its one caller that failed have been served for 13 minutes" if "db" in c.scrape()[1] else None


main(play)
