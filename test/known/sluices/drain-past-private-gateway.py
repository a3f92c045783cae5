#!/usr/bin/env python3
"""sluices-1: west's balancer is drained to east's `api`. West has a gateway `api` too, in a network, which gets no call.
East's `api` is a gateway before checkout, or with PLAIN=1 a plain service. CONTROL=1: west has no `api`."""

from rig import *

PLAIN = os.environ.get("PLAIN") == "1"


def main():
    east, west = join(Region("east", "10.1.0.0/16"), Region("west", "10.2.0.0/16"))
    T = window(time.time()) - 3600
    for r in east, west:
        r.leases([], T - 100)
        r.flows([], T - 100)
    time.sleep(2)
    route = lambda service, backend: {"kind": "route", "time": iso(T - 60), "service": service, "port": 80, "backend": backend, "backend_port": 80}
    lease = lambda *a, **more: acquire(T - 60, *a, **more)
    net = {"network": "west", "local": ["10.244.0.0/16"]}
    east.leases(
        [lease("10.1.0.1", "cart")]
        + ([lease("10.1.0.2", "api")] if PLAIN else [lease("10.1.0.2", "api", role="gateway"), lease("10.1.0.3", "checkout"), route("api", "checkout")]),
        T + 120,
    )
    west.leases(
        [lease("10.2.0.10", "lb", role="proxy"), route("lb", "api")]
        + ([] if CONTROL else [lease("10.244.0.2", "api", role="gateway"), lease("10.244.0.3", "search"), route("api", "search")]),
        T + 120,
        **net,
    )
    times = range(T, T + 60)
    east.flows([f for t in times for f in [flow(t, "10.1.0.1", "10.2.0.10")] + ([] if PLAIN else [flow(t, "10.1.0.2", "10.1.0.3")])], T + 120)
    west.flows([flow(t, "10.2.0.10", "10.1.0.2") for t in times], T + 120, **net)
    ask = lambda q: east.get(f"/v1/edges?{q}&{span(T, T + 60)}")
    wait(lambda: final(ask("caller=cart")), 90, "no window became final")
    true = "api" if PLAIN else "checkout"
    a, b = ask("caller=cart"), ask("callee=" + true)
    return (
        edges(a) != {("cart", true): 60},
        f"cart's final edges {edges(a)}, warnings {codes(a)}; {true} has edges {edges(b)}, possible callers {[e['caller'] for e in b['possible_callers']]}, warnings {codes(b)}",
    )


run(main)
