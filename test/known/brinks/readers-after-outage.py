#!/usr/bin/env python3
"""brinks-9: each question about one service sorts the victims of every outage in its range.

Half an hour ago, the 300,000 paths between 9,000 services failed for 10 s. All is well again. 200 people each ask for the callers of one
service in the last hour. Each node has 4 GiB. With CONTROL=1 no call had failed.
"""

import random

from rig import *

SERVICES, PATHS, READERS, MEMORY = (int(os.environ.get(k, v)) for k, v in (("SERVICES", 9000), ("PATHS", 300000), ("READERS", 200), ("MEMORY", 4096)))


def main():
    with Cluster(memory=MEMORY) as c:
        start = int(time.time()) // 10 * 10 - 1800
        at, chance = [ip(256 + i) for i in range(SERVICES + 2)], random.Random(1)
        c.leases([acquire(start - 200, a, f"svc-{i}") for i, a in enumerate(at)], complete_before=iso(start - 50))
        pairs = [(at[a], at[b]) for a, b in {(chance.randrange(SERVICES), chance.randrange(SERVICES)) for _ in range(PATHS)} if a != b]

        def calls(t):
            s, failed = iso(t + 0.5), 10 <= t - start < 20 and not CONTROL
            return [flow(s, a, b, failed=failed) for a, b in (pairs[t % 10 :: 10] if t < start + 50 else [])] + [flow(s, at[-2], at[-1])]

        feed = Feed(c, start, calls, lag=20)
        feed.start()

        def judged():
            status, a = c.ask("outages", since="1h", limit=1)
            return feed.live and status == 200 and not a["stale"] and (CONTROL or a["total"] > SERVICES / 2 and a["outages"][0]["state"] == "final")

        wait(judged, 200, "the past was not judged")
        time.sleep(5)
        cpu = c.cpu()[0]
        status, a = c.ask("edges", callee=f"svc-{SERVICES + 1}", since="1h")
        say(f"judged; one question about a service that never failed: {status}, {c.cpu()[0] - cpu:.2f} s of CPU; memory {c.mib()} MiB")
        end, results = time.time() + 60, []

        def read(n):
            while time.time() < end and not c.dead():
                results.append(c.ask("edges", callee=f"svc-{n}", since="1h")[0])
                time.sleep(2)

        readers = [threading.Thread(target=read, args=(n,), daemon=True) for n in range(READERS)]
        for r in readers:
            r.start()
        peak = 0
        while any(r.is_alive() for r in readers):
            peak = max(peak, c.mib()[0])
            time.sleep(0.2)
        seen = f"{results.count(200)} of {len(results)} questions were answered, and the node reached {peak} MiB"
        if c.dead():
            return True, f"the node died with '{c.last_words(c.dead()[0])}'; " + seen
        if feed.error:
            raise feed.error
        return results.count(200) < len(results) / 2, seen


run(main)
