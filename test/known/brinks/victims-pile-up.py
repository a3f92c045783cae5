#!/usr/bin/env python3
"""brinks-10: an outage that goes on keeps every caller that it ever had, so short-lived callers pile up until the judge has no memory.

For six days a job with a new name starts each second, and dials a dead collector once. That is declared as expected. The days are replayed,
20 minutes at a time, and then it goes on live. Then checkout fails. Nodes have 4 GiB. With CONTROL=1 the collector answers.
"""

from rig import *

DAYS, MEMORY = (int(os.environ.get(k, v)) for k, v in (("DAYS", 6), ("MEMORY", 4096)))


def main():
    with Cluster(memory=MEMORY, cores=3) as c:
        now = int(time.time()) // 10 * 10
        start = now - DAYS * 86400
        c.leases([acquire(start - 200, ip(i + 1), name) for i, name in enumerate(["tracing", "web", "checkout"])], complete_before=iso(start - 150))
        c.post("/v1/expected", dict(action="add", caller="*", callee="tracing", why="the collector is gone, and clients still dial it"))
        jobs = [ip(256 + i) for i in range(1200)]
        for n, t in enumerate(range(start, now - 1200, 1200)):
            a, b, called, done = iso(t), iso(t + 30), iso(t + 15), iso(t + 60)
            events = ",".join(
                '{"kind":"acquire","time":"%s","address":"%s","workload":"w","service":"job-%d-%d"},{"kind":"release","time":"%s","address":"%s","workload":"w"}'
                % (a, x, n, i, b, x)
                for i, x in enumerate(jobs)
            )
            flows = ",".join(flow(called, x, ip(1), failed=not CONTROL) for x in jobs)
            c.post("/v1/leases", ('{"source":"scheduler","complete_before":"%s","events":[%s]}' % (done, events)).encode())
            c.post("/v1/flows", ('{"source":"probe","run":"old","seq":%d,"complete_before":"%s","flows":[%s]}' % (n + 1, done, flows)).encode())
        say("replayed; memory", c.mib(), "MiB")
        down = time.time() + 100
        feed = Feed(c, now - 1200, lambda t: [flow(iso(t + 0.5), ip(2), ip(3), failed=t >= down)] * 30 + [flow(iso(t + 0.5), ip(2), ip(1), failed=not CONTROL)])
        feed.start()
        time.sleep(down - time.time())
        paged, fresh, asked = None, 0, 0
        while time.time() < down + 80 and not c.dead():
            for node in range(3):
                status, text = c.http("/metrics/failing", node=node, timeout=5)
                asked, fresh = asked + 1, fresh + (status == 200 and "\nleasemap_failing_up 1" in text)
                if paged is None and status == 200 and 'root="true",service="checkout"' in text:
                    paged = time.time() - down
            time.sleep(3)
        if c.dead():
            return True, f"a node died: {c.last_words(c.dead()[0])}"
        status, a = c.ask("outages", service="tracing", limit=1)
        victims = f"tracing has {sum(o['total_victims'] for o in a['outages'])} victims" if status == 200 else f"/v1/outages gets {status}"
        stops = sum(c.log(i).count("stops judging outages") for i in range(3))
        return paged is None or fresh < asked / 4, (
            ("checkout never paged in 80 s" if paged is None else f"checkout paged after {paged:.0f} s")
            + f"; {fresh} of {asked} scrapes were fresh; {victims}; the nodes' peaks were {c.mib('VmHWM')} MiB, and they gave up judging {stops} times"
        )


run(main)
