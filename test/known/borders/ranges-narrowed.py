#!/usr/bin/env python3
"""borders-3: when west gives up a range, east's earlier calls to it lose their names, with no notice.
With the argument "cut", west does so during a cut. Otherwise nothing fails, and west's progress trails by 40 s.
CONTROL=1: west keeps the range."""

from rig import *


def main():
    during_cut = "cut" in sys.argv
    flags = ["--pass-over", "10s"] if during_cut else []
    east, west = join(Region("east", "10.1.0.0/16", *flags), Region("west", "10.2.0.0/16,10.3.0.0/16", *flags))
    t, calling = time.time(), True
    Live(
        east,
        [acquire(t - 60, "10.1.0.1", "cart"), acquire(t - 60, "0.0.0.0/0", "internet")],
        lambda t: [flow(t, "10.1.0.1", "10.3.0.1")] * calling,
        scope=["10.1.0.0/16"],
        scope_ranges=["0.0.0.0/0"],
    )
    scheduler = Live(west, [acquire(t - 60, "10.3.0.1", "checkout")], lag=0 if during_cut else 40)
    time.sleep(10)
    if during_cut:
        cut(east, west, "reset")
    start = window(time.time()) + 10
    time.sleep(start + 11 - time.time())
    calling = False
    time.sleep(2)
    scheduler.events.append(release(time.time(), "10.3.0.1", "checkout"))
    time.sleep(3)  # The range is drained before it is given up.
    ask = lambda: east.get(f"/v1/edges?caller=cart&{span(start, start + 10)}")
    before = edges(ask())
    if not CONTROL:
        west.must("regions", "set", "west", "--region-ranges", "10.2.0.0/16")
    heal(east, west)
    wait(lambda: final(ask()), 120, "no window became final")
    a = ask()
    return list(edges(a)) != [("cart", "checkout")], f"before: {before}; final: {edges(a)}, warnings {codes(a)}"


run(main)
