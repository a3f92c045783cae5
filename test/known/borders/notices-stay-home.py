#!/usr/bin/env python3
"""borders-5: west knows that a lease came too late, but east's answers about its own flows, and its whois, don't say so.
CONTROL=1: the address is east's own."""

from rig import *


def main():
    east, west = join(Region("east", "10.1.0.0/16"), Region("west", "10.2.0.0/16"))
    t, (home, address) = time.time(), (east, "10.1.0.9") if CONTROL else (west, "10.2.0.9")
    home.leases([acquire(t - 60, address, "old-tenant")], t - 1)
    Live(east, [acquire(t - 60, "10.1.0.1", "cart")], lambda t: [flow(t, "10.1.0.1", address)])
    Live(west)
    start = window(time.time()) + 10
    ask = lambda more="": east.get(f"/v1/edges?caller=cart&{span(start, start + 10)}{more}")
    wait(lambda: final(ask()), 90, "no window became final")
    assert home.leases([acquire(start - 1, address, "checkout")])["too_late"]
    time.sleep(10)
    fleet, own, whois = ask(), ask("&region=east"), east.get(f"/v1/whois?address={address}&at={iso(start + 5)}")
    return (
        not own["warnings"] or not whois["warnings"],
        f"{edges(own)}; warnings for the fleet {codes(fleet)}, with region=east {codes(own)}; east's whois: {whois['service']}, settled {whois['settled']}, {codes(whois)}",
    )


run(main)
