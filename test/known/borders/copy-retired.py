#!/usr/bin/env python3
"""borders-4: "sources retire region:west" during a cut leaves final, wrong edges with no notice once west is back.
CONTROL=1: the source is not retired."""

from rig import *


def main():
    east, west = join(Region("east", "10.1.0.0/16", "--pass-over", "10s"), Region("west", "10.2.0.0/16", "--pass-over", "10s"))
    t = time.time()
    Live(
        east,
        [acquire(t - 60, "10.1.0.1", "cart"), acquire(t - 60, "0.0.0.0/0", "internet")],
        lambda t: [flow(t, "10.1.0.1", "10.2.0.1")],
        scope=["10.1.0.0/16"],
        scope_ranges=["0.0.0.0/0"],
    )
    Live(west, [acquire(t - 60, "10.2.0.1", "checkout"), acquire(t - 60, "10.2.0.2", "web")], lambda t: [flow(t, "10.2.0.2", "10.2.0.1")])
    time.sleep(10)
    cut(east, west, "reset")
    wait(lambda: any(s.get("passed_over") for s in east.get("/v1/edges")["awaited"]), 60, "the copy was not passed over")
    if not CONTROL:
        say(*east.cli("sources", "retire", "region:west", "--kind", "leases"))  # A refusal would be a right fix.
    start = window(time.time()) + 10
    time.sleep(start + 20 - time.time())
    heal(east, west)
    ask = lambda: east.get(f"/v1/edges?callee=checkout&{span(start, start + 10)}")
    wait(lambda: final(ask()) and not ask()["stale"], 90, "no window became final")
    time.sleep(5)
    a = ask()
    cart = edges(east.get(f"/v1/edges?caller=cart&{span(start, start + 10)}"))
    return ("cart", "checkout") not in edges(a) and not a["warnings"], f"final callers of checkout: {edges(a)}, warnings {codes(a)}; cart's calls: {cart}"


run(main)
