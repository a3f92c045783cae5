#!/usr/bin/env python3
"""brinks-5: the judge keeps over 1 KB for every service that had a call in the last 35 days, and nothing counts that.

Two weeks are replayed, an hour at a time, in which a job with a new name starts each second, and is scraped once. That is 1.2 million
names of the 4 million that a cluster takes. Then checkout fails, live. Nodes have 2 GiB. With CONTROL=1 the jobs are the same, but the scrapes go to checkout.
"""

from rig import *

DAYS, MEMORY = (int(os.environ.get(k, v)) for k, v in (("DAYS", 14), ("MEMORY", 2048)))


def main():
    with Cluster(memory=MEMORY, cores=3) as c:
        now = int(time.time()) // 10 * 10
        start = now - DAYS * 86400
        c.leases([acquire(start - 200, ip(i + 1), name) for i, name in enumerate(["prometheus", "web", "checkout"])], complete_before=iso(start - 150))
        jobs = [ip(256 + i) for i in range(3600)]
        for hour, t in enumerate(range(start, now - 1200, 3600)):
            a, b, called, done = iso(t), iso(t + 30), iso(t + 15), iso(t + 60)
            events = ",".join(
                '{"kind":"acquire","time":"%s","address":"%s","workload":"w","service":"job-%d-%d"},{"kind":"release","time":"%s","address":"%s","workload":"w"}'
                % (a, x, hour, i, b, x)
                for i, x in enumerate(jobs)
            )
            flows = ",".join(flow(called, ip(1), ip(3) if CONTROL else x) for x in jobs)
            try:
                c.post("/v1/leases", ('{"source":"scheduler","complete_before":"%s","events":[%s]}' % (done, events)).encode(), patience=90)
                c.post(
                    "/v1/flows", ('{"source":"probe","run":"old","seq":%d,"complete_before":"%s","flows":[%s]}' % (hour + 1, done, flows)).encode(), patience=90
                )
            except RuntimeError as e:
                return True, f"after {hour * 3600} names, with {c.mib()} MiB: " + (
                    f"a node died: {c.last_words(c.dead()[0])}" if c.dead() else f"refused for 90 s: {e}"
                )
        say("replayed; memory", c.mib(), "MiB")
        down = time.time() + 30
        feed = Feed(c, now - 600, lambda t: [flow(iso(t + 0.5), ip(2), ip(3), failed=t >= down)] * 30)
        feed.start()
        paged, fresh = None, False
        while time.time() < down + 100 and not (paged and fresh) and not c.dead():
            time.sleep(3)
            scrapes = [str(c.http("/metrics/failing", node=i, timeout=5)[1]) for i in range(3)]
            fresh = any("\nleasemap_failing_up 1" in s for s in scrapes)
            if paged is None and any('root="true",service="checkout"' in s for s in scrapes):
                paged = time.time() - down
        if c.dead():
            return True, f"a node died: {c.last_words(c.dead()[0])}"
        stops = sum(c.log(i).count("stops judging outages") for i in range(3))
        return paged is None or not fresh, (
            ("checkout never paged in 100 s" if paged is None else f"checkout paged after {paged:.0f} s")
            + f"; the last scrapes were {'fresh' if fresh else 'all stale'}; the nodes' peaks were {c.mib('VmHWM')} MiB, and they gave up judging {stops} times"
        )


run(main)
