#!/usr/bin/env python3
"""borders-7: east's proxy dies, and its healthy backend in west gets the page.
CONTROL=1: the backend is in east."""

from rig import *


def main():
    east, west = join(Region("east", "10.1.0.0/16"), Region("west", "10.2.0.0/16"))
    t, dead = time.time(), False
    home, db = (east, "10.1.0.9") if CONTROL else (west, "10.2.0.9")
    home.leases([acquire(t - 60, db, "orders-db")], t - 1)
    route = {"kind": "route", "time": iso(t - 60), "service": "pgbouncer", "port": 5432, "backend": "orders-db", "backend_port": 5432}
    Live(
        east,
        [acquire(t - 60, "10.1.0.1", "cart"), acquire(t - 60, "10.1.0.2", "pgbouncer", role="proxy"), route],
        lambda t: 5 * ([flow(t, "10.1.0.1", "10.1.0.2", 5432, failed=dead)] + [flow(t, "10.1.0.2", db, 5432)] * (not dead)),
    )
    Live(west, [acquire(t - 60, "10.2.0.1", "reports")], lambda t: 5 * [flow(t, "10.2.0.1", db, 5432)])  # The database goes on serving others.
    time.sleep(40)
    dead = True
    ask = lambda: east.get("/v1/outages?since=5m")["outages"]
    wait(lambda: any(o["pages"] for o in ask()), 90, "nothing paged")
    time.sleep(15)
    outages = ask()
    paging = sorted(o["service"] for o in outages if o["pages"])
    return paging != ["pgbouncer"], f"pages for {paging}; " + "; ".join(
        f"{o['service']}: root {o['root']}, unready {o.get('unready', False)}, caused by {o.get('caused_by', [])}" for o in outages
    )


run(main)
