#!/usr/bin/env python3
"""borders-19: an address in west's range that east's lease names is put in east, so "what still calls west" finds nobody.
CONTROL=1: west has that lease."""

from rig import *


def main():
    east, west = join(Region("east", "10.1.0.0/16"), Region("west", "10.2.0.0/16"))
    T = window(time.time()) - 3600
    line = [acquire(T - 60, "10.2.9.9", "billing-db")]  # A managed database in west, which east's static file has always named.
    east.leases([acquire(T - 60, "10.1.0.1", "cart")] + line * (not CONTROL), T + 120)
    west.leases([acquire(T - 60, "10.2.0.1", "web")] + line * CONTROL, T + 120)
    east.flows([flow(t, "10.1.0.1", "10.2.9.9", 5432) for t in range(T, T + 60)], T + 120)
    west.flows([flow(t, "10.2.0.1", "10.1.0.1") for t in range(T, T + 60)], T + 120)
    wait(lambda: final(east.get(f"/v1/edges?{span(T, T + 60)}")), 90, "no window became final")
    into_west, row = (
        east.get(f"/v1/edges?callee=*&callee_region=west&{span(T, T + 60)}"),
        east.get(f"/v1/edges?callee=billing-db&{span(T, T + 60)}")["edges"][0],
    )
    whois = east.get(f"/v1/whois?address=10.2.9.9&at={iso(T)}")
    return not into_west[
        "edges"
    ], f"calls into west: {edges(into_west)}, warnings {codes(into_west)}; the row's regions: {row['regions']}; whois puts the address in {whois['region']}"


run(main)
