#!/usr/bin/env python3
"""brinks-2: the scrape that pages ranks every past outage of the services that fail now, and is never stopped.

A month is replayed in which 30 services that call each other fail together for 10 s, ten times a day. The cluster has
50 expected failures. Those services then fail again, and a minute later so does checkout, which has nothing to do with them.
/metrics/failing is scraped as the manual says: each 5 s, which is also Prometheus's timeout. CONTROL=1 has no failures in the past.
With the argument `month`, nothing fails now. One person asks for the outages of 30 days, and others ask what is failing.
"""

from rig import *

SERVICES, CALLERS, TIMES, EXPECTED = (int(os.environ.get(k, v)) for k, v in (("SERVICES", 30), ("CALLERS", 10), ("TIMES", 280), ("EXPECTED", 50)))


def main():
    with Cluster(memory=4096) as c:
        now = int(time.time()) // 10 * 10
        start = now - 28 * 86400
        gap = (now - 900 - start) // TIMES // 10 * 10
        names = [f"svc-{i}" for i in range(SERVICES)] + ["web", "checkout"]
        at = [ip(256 + i) for i in range(len(names))]
        c.leases([acquire(start - 200, a, n) for a, n in zip(at, names)], complete_before=iso(start - 150))
        for i in range(EXPECTED):
            c.post("/v1/expected", dict(action="add", caller="*", callee=f"old-{i}-*", why="retired"))
        pairs = [(at[(i + k + 1) % SERVICES], at[i]) for i in range(SERVICES) for k in range(CALLERS)]
        for n in range(TIMES):
            t = start + n * gap
            flows = [flow(iso(t + w * 10 + 1), a, b, failed=w == 1 and not CONTROL) for w in range(5) for a, b in pairs]
            c.post(
                "/v1/flows", ('{"source":"probe","run":"old","seq":%d,"complete_before":"%s","flows":[%s]}' % (n + 1, iso(t + 60), ",".join(flows))).encode()
            )
            c.leases([], complete_before=iso(t + 60))
        down = dict(them=1e12, checkout=1e12)
        feed = Feed(
            c,
            now - 600,
            lambda t: (
                [flow(iso(t + 0.5), a, b, failed=t >= down["them"]) for a, b in pairs[t % 10 :: 10]]
                + [flow(iso(t + 0.5), at[-2], at[-1], failed=t >= down["checkout"])] * 30
            ),
        )
        feed.start()
        wait(lambda: feed.live and all("\nleasemap_failing_up 1" in c.http("/metrics/failing", node=i)[1] for i in (0, 1)), 150, "the past was not judged")
        say("the past is judged")
        if sys.argv[1:] == ["month"]:
            month, statuses = [], []
            threading.Thread(target=lambda: month.append(c.ask("outages", since="30d", limit=1)[0]), daemon=True).start()
            for n in range(8):
                time.sleep(1)
                statuses.append(c.ask("failing", limit=10 + n)[0])
            return (
                statuses.count(200) < 4,
                f"{statuses.count(200)} of 8 questions about what is failing were answered; the one about 30 days got {month[0] if month else 'no answer yet'}",
            )
        scrapes = []

        def scrape(node):
            t = time.time()
            status, text = c.http("/metrics/failing", node=node, timeout=5)
            scrapes.append((t, status == 200, status == 200 and 'root="true",service="checkout"' in text))

        down["them"] = time.time()
        down["checkout"] = down["them"] + 60
        for _ in range(26):
            for node in (0, 1):
                threading.Thread(target=scrape, args=(node,), daemon=True).start()
            time.sleep(5)
        time.sleep(1)
        before = c.cpu()
        time.sleep(20)
        cores = (c.cpu()[0] - before[0]) / 20
        if feed.error or c.dead():
            raise RuntimeError(feed.error or c.last_words(c.dead()[0]))
        later = [s for s in scrapes if s[0] > down["checkout"]]
        paged = min((t - down["checkout"] for t, _, pages in later if pages), default=None)
        return paged is None, (
            f"{sum(s[1] for s in later)} of {len(later)} scrapes were answered after checkout failed; "
            + ("it never paged in 70 s" if paged is None else f"it paged after {paged:.0f} s")
            + f"; in the 20 s after the last scrape a node used {cores:.1f} cores"
        )


run(main)
