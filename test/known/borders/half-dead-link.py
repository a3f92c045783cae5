#!/usr/bin/env python3
"""borders-13: the link to west passes small packets and loses large ones, as with a wrong MTU. East then gives no answer, and no page for its own outage.
CONTROL=1: the link loses everything."""

from rig import *


def main():
    east, west = join(Region("east", "10.1.0.0/16"), Region("west", "10.2.0.0/16"))
    t, dead, many = time.time(), False, range(1, 200)
    Live(east, [acquire(t - 60, "10.1.0.1", "cart"), acquire(t - 60, "10.1.0.2", "db")], lambda t: 3 * [flow(t, "10.1.0.1", "10.1.0.2", failed=dead)])
    Live(
        west,
        [acquire(t - 60, f"10.2.0.{i}", "web-" + os.urandom(8).hex()) for i in many],
        lambda t: [flow(t, f"10.2.0.{i}", "10.1.0.2", failed=dead) for i in many],
    )
    time.sleep(25)
    if CONTROL:
        cut(east, west)
    else:
        east.links["west"].mtu = west.links["east"].mtu = 1400
    dead = True
    time.sleep(40)
    began = time.time()
    code, _ = east.call("/v1/edges?callee=db", None, 0, 40)
    took = time.time() - began
    began = time.time()
    paged = 'root="true"' in east.call("/metrics/failing", None, 0, 40)[1]
    scrape = time.time() - began
    reached = east.get("/v1/regions")["regions"][1]["reached"]
    return (
        code != 200 or not paged or scrape > 5,
        f"callers of db: {code} after {took:.1f} s; db pages: {paged}, in a scrape of {scrape:.1f} s; west is reached: {reached}",
    )


run(main)
