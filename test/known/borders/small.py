#!/usr/bin/env python3
"""Three answers that differ from what the manual says. The argument picks one:
backends (borders-10): a region does not give a front's backends. CONTROL=1: the cluster is no region.
unowned (borders-11): calls to another region's addresses with no owner raise no unattributed_share. CONTROL=1: they are in the caller's region.
samples (borders-12): explain takes raw flows out of their region. CONTROL=1: it is asked with region=east."""

from rig import *


def main():
    which, T = sys.argv[1], window(time.time()) - 3600
    regions = [Region("east", None).init()] if which == "backends" and CONTROL else join(Region("east", "10.1.0.0/16"), Region("west", "10.2.0.0/16"))
    east, rng = regions[0], span(T, T + 60)
    route = {"kind": "route", "time": iso(T - 60), "service": "svc:checkout", "port": 80, "backend": "checkout", "backend_port": 80}
    east.leases(
        [acquire(T - 60, "10.1.0.1", "cart"), acquire(T - 60, "10.1.0.2", "checkout"), acquire(T - 60, "10.1.0.3", "svc:checkout", role="front"), route],
        T + 120,
    )
    unowned = [flow(t, "10.1.0.1", "10.1.7.7" if CONTROL else "10.2.7.7") for t in range(T, T + 60)] * 3 * (which == "unowned")
    east.flows([flow(t, "10.1.0.1", "10.1.0.2") for t in range(T, T + 60)] + unowned, T + 120)
    for west in regions[1:]:
        west.leases([acquire(T - 60, "10.2.0.1", "patients"), acquire(T - 60, "10.2.0.2", "records")], T + 120)
        west.flows([flow(T + 5.25, "10.2.0.1", "10.2.0.2", 5432)], T + 120)
    wait(lambda: final(east.get(f"/v1/edges?{rng}")), 90, "no window became final")
    if which == "backends":
        a = east.get(f"/v1/edges?callee=svc:checkout&{rng}")
        scraped = wait(lambda: (m := east.get("/metrics/edges?callee=svc:checkout")).count('leasemap_watch_up{callee="svc:checkout"} 1') and m, 30, "no scrape")
        return a.get("backends") != [
            "checkout"
        ] or 'callee="checkout"' not in scraped, f"backends: {a.get('backends')}; a scrape of the front has its backend: " + str('callee="checkout"' in scraped)
    if which == "unowned":
        a = east.get(f"/v1/edges?callee=checkout&{rng}")
        return "unattributed_share" not in codes(a), f"75% of the range's flows have no owner; warnings: {codes(a)}"
    a = east.get(f"/v1/explain?caller=patients&callee=records&{rng}" + "&region=east" * CONTROL)
    raw = [(s["time"], s["src"], s["dst"]) for s in a["samples"]]
    return bool(raw), f"east gives these raw flows, which only west took: {raw}"


run(main)
