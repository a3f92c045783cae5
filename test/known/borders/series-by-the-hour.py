#!/usr/bin/env python3
"""borders-14: if east keeps a time only by the hour, west's series of that time lacks all of east's flows.
CONTROL=1: both keep it by the hour."""

from rig import *


def main():
    east, west = join(Region("east", "10.1.0.0/16", "--fine-retention", "1h"), Region("west", "10.2.0.0/16", "--fine-retention", "1h" if CONTROL else "1d"))
    T = int(time.time()) // 3600 * 3600 - 6 * 3600
    east.leases([acquire(T, "10.1.0.1", "cart"), acquire(T, "10.1.0.2", "db")], T + 5 * 3600)
    west.leases([acquire(T, "10.2.0.1", "web")], T + 5 * 3600)
    for r, caller in (east, "10.1.0.1"), (west, "10.2.0.1"):
        r.flows([flow(t, caller, "10.1.0.2") for t in range(T, T + 5 * 3600, 10)], T + 5 * 3600)
    rng = span(T + 600, T + 1200)
    wait(lambda: final(a := west.get(f"/v1/edges?{rng}")) and unix(a["from"]) == T, 120, "that hour was not rolled up")
    time.sleep(10)
    a = west.get(f"/v1/series?callee=db&{rng}")
    return a[
        "partial"
    ], f"partial: {a['partial']}, the series has {sum(p['flows'] for p in a['points'])} flows; the edges have {edges(west.get(f'/v1/edges?{rng}'))}"


run(main)
