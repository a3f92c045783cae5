#!/usr/bin/env python3
"""borders-8: while west is cut off, a gateway in east stops relaying to a service in east, and nothing pages.
CONTROL=1: there is no cut."""

from rig import *


def main():
    east, west = join(Region("east", "10.1.0.0/16", "--pass-over", "10s"), Region("west", "10.2.0.0/16", "--pass-over", "10s"))
    t, relaying = time.time(), True
    route = {"kind": "route", "time": iso(t - 60), "service": "gateway", "port": 80, "backend": "checkout", "backend_port": 80}
    Live(
        east,
        [
            acquire(t - 60, "10.1.0.1", "web"),
            acquire(t - 60, "10.1.0.2", "checkout"),
            acquire(t - 60, "10.1.0.3", "gateway", role="gateway"),
            acquire(t - 60, "10.1.0.4", "auth"),
            route,
        ],
        lambda t: (
            3
            * (
                [flow(t, "10.1.0.1", "10.1.0.3"), flow(t, "10.1.0.3", "10.1.0.4"), flow(t, "10.1.0.1", "10.2.0.1")]
                + [flow(t, "10.1.0.3", "10.1.0.2")] * relaying
            )
        ),
        scope=["10.1.0.0/16"],
    )
    Live(west, [acquire(t - 60, "10.2.0.1", "reports")])
    time.sleep(60)
    if not CONTROL:
        cut(east, west, "reset")
    time.sleep(20)
    relaying, stopped = False, time.time()
    paged = wait(lambda: time.sleep(2) or any('root="true"' in l and 'service="checkout"' in l for l in east.get("/metrics/failing").splitlines()), 180)
    own = east.get("/v1/edges?callee=checkout&since=1m&region=east")
    return (
        not paged,
        f"paged: {bool(paged)}, {time.time() - stopped:.0f} s after the relays stopped; east's own answer has {edges(own)}, partial: {own['partial']}, warnings {codes(own)}",
    )


run(main)
