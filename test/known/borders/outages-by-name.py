#!/usr/bin/env python3
"""Two wrong verdicts on services that run in both regions. The argument picks one:
explained (borders-15): an outage in west explains an unrelated one in east, which then does not page. CONTROL=1: nothing fails in west.
failover (borders-16): an outage goes on paging after it is over, if the other region's callers have left. CONTROL=1: they stay."""

from rig import *


def main():
    which, T = sys.argv[1], window(time.time()) - 1830
    east, west = join(Region("east", "10.1.0.0/16"), Region("west", "10.2.0.0/16"))
    for n, r in (1, east), (2, west):
        r.leases([acquire(T - 60, f"10.{n}.0.{i + 1}", name) for i, name in enumerate(["web", "cart", "db", "recs"])], T + 1810)
    in_east, in_west = [], []
    for s in range(1800):
        t = T + s + 0.5
        if which == "explained":  # Only west's cart calls recs, and it goes on serving. East's cart dies 10 minutes after recs.
            in_east += 3 * [flow(t, "10.1.0.1", "10.1.0.2", failed=s >= 900)]
            in_west += 3 * [flow(t, "10.2.0.1", "10.2.0.2"), flow(t, "10.2.0.2", "10.2.0.4", failed=s >= 300 and not CONTROL)]
        else:  # West's db is down for 2 minutes. Meanwhile east's cart is switched from it to east's own.
            down = 300 <= s < 420
            in_east += 3 * [flow(t, "10.1.0.2", "10.2.0.3", failed=down) if s < 400 or CONTROL else flow(t, "10.1.0.2", "10.1.0.3")]
            in_west += 3 * [flow(t, "10.2.0.2", "10.2.0.3", failed=down)]
    east.flows(in_east, T + 1800)
    west.flows(in_west, T + 1800)
    ask = lambda: east.get(f"/v1/outages?{span(T, T + 1790)}")
    wait(lambda: final(a := ask()) and not a["stale"], 90, "no window became final")
    time.sleep(5)
    outages = {o["service"]: {k: o.get(k) for k in ("regions", "pages", "caused_by", "until")} for o in ask()["outages"]}
    if which == "explained":
        return not outages["cart"]["pages"], f"{outages}"
    return outages["db"]["pages"], f"after 23 minutes in which every call to db succeeded, in both regions: {outages}"


run(main)
