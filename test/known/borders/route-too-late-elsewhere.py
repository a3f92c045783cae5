#!/usr/bin/env python3
"""borders-17: a route that is in time for west, and too late for east, leaves a wrong final edge with no notice.
CONTROL=1: there is no cut, so it is too late for west as well."""

from rig import *


def main():
    east, west = join(Region("east", "10.1.0.0/16"), Region("west", "10.2.0.0/16"))
    t = time.time()
    route = lambda t, backend: {"kind": "route", "time": iso(t), "service": "gateway", "port": 80, "backend": backend, "backend_port": 80}
    Live(east, [acquire(t - 60, "10.1.0.1", "cart")], lambda t: [flow(t, "10.1.0.1", "10.2.0.2")])
    Live(
        west,
        [
            acquire(t - 60, "10.2.0.1", "web"),
            acquire(t - 60, "10.2.0.2", "gateway", role="gateway"),
            acquire(t - 60, "10.2.0.3", "old"),
            acquire(t - 60, "10.2.0.4", "new"),
            route(t - 60, "old"),
        ],
        lambda t: [flow(t, "10.2.0.1", "10.2.0.2")],
    )
    time.sleep(12)
    if not CONTROL:
        west.links["east"].set("reset")  # West can't reach east, so it settles nothing. East goes on.
    start = window(time.time()) + 20
    time.sleep(start + 25 - time.time())
    answer = west.leases([route(start - 5, "new")], time.time(), source="routes", last=True)  # A new source's first request.
    time.sleep(3)
    heal(east, west)
    ask = lambda: east.get(f"/v1/edges?{span(start, start + 10)}")
    wait(lambda: final(ask()), 90, "no window became final")
    time.sleep(5)
    a = ask()
    return ("cart", "old") in edges(a) and not a["warnings"], f"too late in west: {bool(answer['too_late'])}; final edges {edges(a)}, warnings {codes(a)}"


run(main)
