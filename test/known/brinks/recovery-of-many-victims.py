#!/usr/bin/env python3
"""brinks-7: when an outage with many victims ends, the judge takes time in the square of their number, in every pass.

CALLERS services each call dns once in 10 s. It fails for 20 s, and recovers. As that shows, checkout fails. Nodes have 4 GiB.
With CONTROL=1 dns does not fail.
"""

from rig import *

CALLERS, MEMORY = (int(os.environ.get(k, v)) for k, v in (("CALLERS", 40000), ("MEMORY", 4096)))


def main():
    with Cluster(memory=MEMORY) as c:
        now = int(time.time()) // 10 * 10
        start, broken, down = now - 200, now + 20, now + 65
        names = [f"svc-{i}" for i in range(CALLERS)] + ["dns", "web", "checkout"]
        at = [ip(256 + i) for i in range(len(names))]
        c.leases([acquire(start - 200, a, n) for a, n in zip(at, names)], complete_before=iso(start - 150))

        def calls(t):
            s, failed = iso(t + 0.5), broken <= t < broken + 20 and not CONTROL
            return [flow(s, a, at[-3], 53, failed) for a in at[t % 10 : CALLERS : 10]] + [flow(s, at[-2], at[-1], failed=t >= down)] * 30

        feed = Feed(c, start, calls)
        feed.start()
        time.sleep(down - 5 - time.time())
        paged, fresh, asked, cpu, since = None, 0, 0, c.cpu()[0], time.time()
        while time.time() < down + 100:
            for node in range(3):
                status, text = c.http("/metrics/failing", node=node, timeout=5)
                asked, fresh = asked + 1, fresh + (status == 200 and "\nleasemap_failing_up 1" in text)
                if paged is None and status == 200 and 'root="true",service="checkout"' in text:
                    paged = time.time() - down
            time.sleep(2)
        if feed.error or c.dead():
            raise RuntimeError(feed.error or c.last_words(c.dead()[0]))
        return paged is None or fresh < asked / 4, (
            ("checkout never paged in 100 s" if paged is None else f"checkout paged after {paged:.0f} s")
            + f"; {fresh} of {asked} scrapes were fresh; a node used {(c.cpu()[0] - cpu) / (time.time() - since):.2f} cores"
        )


run(main)
