"""chimes-3 to 6: db's page goes though its victim is not served. Usage: not-moved.py canary|back|port|blackhole

From 18 minutes ago all of web's 10 calls a second through gw-a fail. After 2 minutes:
canary:    30% of web goes through gw-b. The rest has an open breaker, whose try every 30 s still fails.
back:      web goes through gw-b for 280 s, and is rolled back. For 11 minutes each of its tries, one every 10 s, has failed.
port:      web's breaker opens for good, and it begins to call another port of db directly, 3 times a second.
blackhole: web goes to gw-b, which relays none of its calls, and only checks db's health every 5 s.
CONTROL=1: web never takes the new way.
"""

from rig import *

HOW = sys.argv[1]


def play():
    c = Cluster()
    now = int(time.time()) // 10 * 10
    start, t0 = now - 1500, now - 1100
    f, bad, moved, back = Fleet(start), during((t0, now + HOUR)), t0 + 120, t0 + 400
    f.route("gw-a", 81, "db"), f.route("gw-b", 81, "db"), f.calls("other", "db", 2)
    tries = lambda t: int(HOW == "canary" and t % 30 == 0 or HOW == "back" and t > back and t % 10 == 0)
    f.calls("web", "db", lambda t: 10 if t < moved else tries(t), bad, via=("gw-a", 81))
    rate = during((moved, back if HOW == "back" else now + HOUR), share=0 if CONTROL else 3 if HOW in ("canary", "port") else 10)
    f.calls("web", "db", rate, **(dict(port=9090) if HOW == "port" else dict(via=("gw-b", 81), dropped=int(HOW == "blackhole"))))
    if HOW == "blackhole":
        f.calls("gw-b", "db", 0.2)
    c.replay(f, now)
    found = c.outages(start, now)
    print(*(brief(o, now) for o in found), sep="\n")
    need(found, "there is an outage")
    return None if c.scrape()[1] else "nothing pages"


main(play)
