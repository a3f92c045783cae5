"""A long outage of a service with many callers takes gigabytes on every node that judges, and all answers go stale.

9,000 services each call dns once in 10 s, and all those calls have failed for 22 minutes. Each node may have $MEMORY_GIB of data (3).
CONTROL=1: the calls get through.
"""

import os
import resource
import time

from rig import *

CALLERS, LIMIT = int(os.environ.get("CALLERS", "9000")), int(float(os.environ.get("MEMORY_GIB", "3")) * 2**30)


def play():
    resource.setrlimit(resource.RLIMIT_DATA, (LIMIT, LIMIT))  # The nodes inherit it.
    c = Cluster()
    start = int(time.time()) // 10 * 10 - 24 * MINUTE
    f, seq = Fleet(start), [0]
    callers, dns = [f.service(f"shop/service-{i:05d}") for i in range(CALLERS)], f.service("dns")

    def send(t, some):
        flows = [dict(time=at, src=a + ":40000", dst=dns + ":53", failed=t >= start + 120 and not CONTROL) for at in [iso(t)] for a in some]
        seq[0] += 1
        c.text("/v1/flows", dict(source="probe", run="r", seq=seq[0], flows=flows, complete_before=iso(t + 0.5), watching_since=iso(start)), timeout=5)
        c.send_leases(f, max(start, min(t, time.time() - 95)), timeout=5)

    def memory(node):
        try:
            return int(open(f"/proc/{c.pid(node)}/statm").read().split()[1]) // 256
        except OSError:
            return 0

    t, fresh = start, []
    c.send_leases(f, start)
    while t < time.time() - 10:
        send(t, callers)
        t += 10
    c.every_second(lambda t: send(t, callers[t % 10 :: 10]))
    began = time.time()
    while (t := int(time.time() - began)) < 180:
        time.sleep(5)
        used = [memory(n) for n in range(3)]
        if 0 in used:
            why = [line.strip() for line in open(f"{c.dir}/node-{used.index(0)}/log") if "fatal" in line or "out of memory" in line]
            need(why, "a node has gone")
            return f"{used.count(0)} of 3 nodes died after {t} s: {why[0]}"
        a = c.ask("edges", callee="dns", limit=1, fresh=False)
        print(f"{t:4d} s  MiB={used} (failing_up, pages)={(scraped := c.scrape())}", [w["message"][:80] for w in a["warnings"]])
        fresh.append(scraped[0] and not a["stale"])
        if fresh[-8:] == [True] * 8:
            return None
    if sum(fresh[-16:]) < 8:
        return f"3 minutes after the data was in, {16 - sum(fresh[-16:])} of the last 16 scrapes of /metrics/failing were stale, and the nodes held {used} MiB"


main(play)
