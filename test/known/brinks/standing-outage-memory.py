#!/usr/bin/env python3
"""brinks-1: an outage with many victims that has lasted 20 minutes takes all of every node's memory, and stops the paging.

9,000 services each dial five dead collectors, once in 10 s. That is declared as expected. The first 22 minutes are
replayed, and then it goes on live. A minute later checkout fails. Each node has 4 GiB. With CONTROL=1 the collectors answer.
"""

from rig import *

CALLERS, DEAD, MEMORY = (int(os.environ.get(k, v)) for k, v in (("CALLERS", 9000), ("DEAD", 5), ("MEMORY", 4096)))


def main():
    with Cluster(memory=MEMORY) as c:
        down = int(time.time()) // 10 * 10 - 22 * 60
        start = down - 120
        names = [f"svc-{i}" for i in range(CALLERS)] + [f"tracing-{i}" for i in range(DEAD)] + ["web", "checkout"]
        at = [ip(256 + i) for i in range(len(names))]
        c.leases([acquire(start - 200, a, n) for a, n in zip(at, names)], complete_before=iso(start - 150))
        c.post("/v1/expected", dict(action="add", caller="*", callee="tracing-*", why="the collector is gone, and clients still dial it"))
        checkout = [1e12]

        def calls(t):
            s = iso(t + 0.5)
            return [flow(s, a, b, failed=t >= down and not CONTROL) for a in at[t % 10 : CALLERS : 10] for b in at[CALLERS:-2]] + [
                flow(s, at[-2], at[-1], failed=t >= checkout[0])
            ] * 30

        feed = Feed(c, start, calls)
        feed.start()
        wait(lambda: feed.live or feed.error, 120, "the replay was not taken")
        time.sleep(60)
        checkout[0], paged, fresh, asked = time.time(), None, 0, 0
        while time.time() < checkout[0] + 90 and not c.dead():
            for node in range(3):
                status, text = c.http("/metrics/failing", node=node, timeout=5)
                asked, fresh = asked + 1, fresh + (status == 200 and "\nleasemap_failing_up 1" in text)
                if paged is None and status == 200 and 'root="true",service="checkout"' in text:
                    paged = time.time() - checkout[0]
            time.sleep(3)
        if c.dead():
            return True, f"a node died: {c.last_words(c.dead()[0])}"
        if feed.error:
            raise feed.error
        stops = sum(c.log(i).count("stops judging outages") for i in range(3))
        return paged is None or fresh < asked / 4, (
            ("checkout never paged in 90 s" if paged is None else f"checkout paged after {paged:.0f} s")
            + f"; {fresh} of {asked} scrapes were fresh; the nodes' peaks were {c.mib('VmHWM')} MiB, and they gave up judging {stops} times"
        )


run(main)
