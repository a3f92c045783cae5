"""With many outages going on and many on record, each scrape of /metrics/failing takes longer than its 5 s timeout.

9,000 services have each had 12 brief outages (108,000 records, a fifth of the limit in rows). Then all fail, as when a zone is lost.
CONTROL=1: they have had no earlier outages.
"""

import os
import time

from rig import *

SERVICES, EARLIER = 9000, 12


def play():
    c = Cluster()
    end = int(time.time()) // 60 * 60 - MINUTE
    f = Fleet(end - 3 * HOUR)
    callees, web = [f.service(f"shop/service-{i:05d}") for i in range(SERVICES)], f.service("web")
    f.calls("web", "search", 1)
    c.send_leases(f, f.start)

    def send(t, n, failed):
        flows = [dict(time=at, src=web + ":40000", dst=callee + ":80", failed=failed) for at in [iso(t + 1)] * n for callee in callees]
        c.seq["probe"], c.reached["probe"] = c.seq.get("probe", 0) + 1, t + 2
        c.text("/v1/flows", dict(source="probe", run="r", seq=c.seq["probe"], flows=flows, complete_before=iso(t + 2), watching_since=iso(f.start)))
        c.send_leases(f, t + 2)

    send(f.start, 1, False)
    for t in range(f.start + 600, f.start + 600 + (0 if CONTROL else EARLIER) * 300, 300):
        send(t, 7, True), send(t + 10, 2, False), send(t + 20, 2, False), send(t + 30, 2, False)
    send(end - 600, 7, True), send(end - 590, 1, True), send(end - 580, 1, True)
    c.replay(f, int(time.time()))
    c.live(f)
    total = c.ask("outages", since="24h", limit=1)["total"]
    need(total == SERVICES * (1 if CONTROL else EARLIER + 1), f"there are {total} outages")
    cpu = lambda: sum(map(int, open(f"/proc/{c.pid(0)}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK")
    costs = []
    for path in ("/v1/outages?since=24h&limit=10", *["/metrics/failing"] * 3):
        began, used = time.time(), cpu()
        text = c.once(path, timeout=90)
        costs.append(min(cpu() - used, time.time() - began))
        print(
            f"{path}: {time.time() - began:.1f} s, {cpu() - used:.1f} CPU-seconds, {text.count('root=')} series, {text.count('failing_up 0') * 'failing_up 0'}"
        )
    if min(costs[1:]) > 5:
        return f"every scrape takes over {min(costs[1:]):.1f} s of CPU, and Prometheus gives up after 5 s"


main(play)
