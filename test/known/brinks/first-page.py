#!/usr/bin/env python3
"""first-page: in a new cluster, no outage pages before its first window has settled, and the scrape says that it is up.

web calls db 50 times a second. From 15 s after the first flow every call fails. Lease progress is 100 s behind, as if inferred.
With CONTROL=1 the flows began 5 minutes earlier.
"""

from rig import *


def main():
    with Cluster(cores=2) as c:
        first = int(time.time()) - (300 if CONTROL else 0)
        dies = int(time.time()) + 15
        c.leases([acquire(first - 200, ip(1), "web"), acquire(first - 200, ip(2), "db")], complete_before=iso(first - 100))
        feed = Feed(c, first, lambda t: [flow(iso(t + n / 50), ip(1), ip(2), failed=t >= dies) for n in range(50)])
        feed.start()
        time.sleep(max(0, dies - time.time()))
        wait(lambda: feed.error or 'root="true",service="db"' in c.http("/metrics/failing")[1], 180, "db never paged")
        if feed.error:
            raise feed.error
        took = time.time() - dies
        return took > 45, f"db paged {took:.0f} s after it died"


run(main)
