#!/usr/bin/env python3
"""latches-1: east's balancer routes to east's plain service `api`. West has a gateway of that name, in pods of its own network.
No call leaves east. CONTROL=1: west's gateway has another name. RANGES=1: west's pods are in its ranges, and not in a network."""

from regionrig import *


def main():
    east, west = join(Region("east", "10.1.0.0/16"), Region("west", "10.2.0.0/16"))
    T, theirs, ranges = window(time.time()) - 3600, "api-gateway" if CONTROL else "api", os.environ.get("RANGES")
    pod = lambda r, n: f"10.{r.index + 1}.244.{n}" if ranges else f"10.244.0.{n}"
    net = lambda r: {} if ranges else {"network": r.name, "local": ["10.244.0.0/16"]}
    route = lambda service, port, backend, to: {"kind": "route", "time": iso(T - 60), "service": service, "port": port, "backend": backend, "backend_port": to}
    lease = lambda *a, **more: acquire(T - 60, *a, **more)
    east.leases(
        [lease("10.1.0.1", "cart"), lease("10.1.0.2", "lb", role="proxy"), lease(pod(east, 1), "api"), route("lb", 443, "api", 80)], T + 120, **net(east)
    )
    west.leases([lease(pod(west, 1), theirs, role="gateway"), lease(pod(west, 2), "legacy"), route(theirs, 80, "legacy", 80)], T + 120, **net(west))
    east.flows([f for t in range(T, T + 60) for f in (flow(t, "10.1.0.1", "10.1.0.2", 443), flow(t, "10.1.0.2", pod(east, 1)))], T + 120, **net(east))
    west.flows([], T + 120, **net(west))  # Nobody calls anything in west.
    ask = lambda callee: east.get(f"/v1/edges?callee={callee}&{span(T, T + 60)}")
    wait(lambda: final(ask("legacy")), 90, "no window became final")
    legacy, api = ask("legacy"), ask("api")
    return bool(legacy["edges"]) or ("cart", "api") not in edges(
        api
    ), f"final edges to legacy: {edges(legacy)}, warnings {codes(legacy)}; to api: {edges(api)}, warnings {codes(api)}"


run(main)
