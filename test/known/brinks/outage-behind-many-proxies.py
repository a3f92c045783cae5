#!/usr/bin/env python3
"""brinks-8: while a service fails behind many proxies, every question takes time in the square of their number.

3,000 services each reach db through a proxy of their own, once in 10 s. db fails. Ask who calls checkout, which has one caller and
nothing to do with db. With CONTROL=1 db does not fail.
"""

from rig import *

PROXIES = int(os.environ.get("PROXIES", 3000))


def main():
    with Cluster(memory=4096, cores=3) as c:
        now = int(time.time()) // 10 * 10
        start, down = now - 220, now - 20
        callers, pools = [ip(256 + i) for i in range(PROXIES)], [ip(256 + i, 11) for i in range(PROXIES)]
        c.leases(
            [acquire(start - 200, a, f"svc-{i}") for i, a in enumerate(callers)]
            + [acquire(start - 200, a, f"pool-{i}", role="proxy") for i, a in enumerate(pools)]
            + [acquire(start - 200, ip(i + 1), name) for i, name in enumerate(["db", "web", "checkout"])],
            complete_before=iso(start - 150),
        )

        def calls(t):
            s, failed = iso(t + 0.5), t >= down and not CONTROL
            return [f for i in range(t % 10, PROXIES, 10) for f in (flow(s, callers[i], pools[i], 5432), flow(s, pools[i], ip(1), 5432, failed))] + [
                flow(s, ip(2), ip(3))
            ]

        feed = Feed(c, start, calls)
        feed.start()
        wait(lambda: feed.live and (CONTROL or 'service="db"' in str(c.http("/metrics/failing")[1])), 100, "the outage did not show")
        time.sleep(10)
        seen = []
        for _ in range(3):
            cpu, t = c.cpu()[0], time.time()
            status, a = c.ask("edges", callee="checkout")
            seen.append((time.time() - t, c.cpu()[0] - cpu, status, status == 200 and a["stale"]))
            time.sleep(1)
        took, cpu, status, stale = min(seen)
        return took > 2 and cpu > 2, f"the quickest of three questions about checkout took {took:.2f} s and {cpu:.2f} s of CPU, and got {status}" + (
            ", stale" if stale else ""
        )


run(main)
