"""stewards-7: a cluster of three that is upgraded while a node is down makes no outage final, and its backups have none.

CONTROL=1 stops that node just after the upgrade, and not before it.
"""

import time

from rig import CONTROL, LEASEMAP, Cluster, acquire, flow, main, need, release_of, stamp, until


def play(folder):
    c = Cluster(folder + "/a", program=release_of("0.5.1", folder), flags=["--close-delay", "5s", "--outage-pause", "5s"]).found()
    now = int(time.time())
    start = now // 10 * 10 - 1800

    def calls(a, b):
        return [flow(t + k / 10, "10.1.0.1", "10.1.0.2", failed=start + 300 <= t < start + 400) for t in range(a, b) for k in range(3)]

    c.leases([acquire(start, "10.1.0.1", "web-0", "web"), acquire(start, "10.1.0.2", "db-0", "db")], start + 100)
    c.flows(calls(start, start + 100), start + 100, watching_since=stamp(start))
    c.wait("final_before", start + 100)
    if not CONTROL:
        c.stop(2)
        time.sleep(8)
    up = list(c.nodes)
    c.stop()
    c.program = LEASEMAP
    for i in up:
        c.start(i)
    c.ready()
    if CONTROL:
        time.sleep(8)
        c.stop(2)
    c.leases([], now)
    c.flows(calls(start + 100, now), now)
    c.wait("final_before", now // 10 * 10 - 10)
    try:
        until("a final outage", lambda: [o for o in c.fresh("outages", since="1h")["outages"] if o["state"] == "final"], 100, 2)
    except TimeoutError:
        answer = c.fresh("outages", since="1h")
        need(answer["outages"], "there is no outage")
        return (
            f"windows have been final to {answer['final_before']} for 100 s, but the outage that ended at {answer['outages'][0]['until']} is still provisional"
        )


main(play)
