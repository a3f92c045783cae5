"""rolls-4: a gateway's probe ends for good 10 minutes before a backup of 0.5.1, which has judged nothing. After the restore its backend pages.

CONTROL=1 upgrades the data directories in place of the restore.
"""

import time

from rig import CONTROL, LEASEMAP, Cluster, acquire, flow, main, need, release_of, route, stamp, until


def play(folder):
    flags = ["--outage-pause", "5s", "--close-delay", "2s"]
    c = Cluster(folder + "/a", program=release_of("0.5.1", folder), flags=flags).found()
    now = int(time.time()) // 10 * 10
    start, stop = now - 1200, now - 600
    leases = [acquire(start, f"10.1.0.{i + 1}", s + "-0", s, "gateway" if s == "gw" else "service") for i, s in enumerate(["web", "gw", "checkout"])]
    leases.append(route(start, "gw", 443, "checkout"))

    def entries(a, b):
        return [flow(t, "10.1.0.1", "10.1.0.2", 443) for t in range(a, b)]

    relays = [flow(t, "10.1.0.2", "10.1.0.3") for t in range(start, stop)]
    c.flows([], start, "gw", watching_since=stamp(start)), c.flows([], start, watching_since=stamp(start))
    c.flows(relays, stop, "gw", watching_since=stamp(start))
    c.text("/v1/flows", {"source": "gw", "run": "r", "complete_before": stamp(stop), "last": True})
    c.flows(entries(start, now), now, watching_since=stamp(start))
    c.leases(leases, now)
    c.wait("final_before", now - 10)
    c.command("backup", folder + "/backup.tar")
    c.stop()
    if CONTROL:
        c.program = LEASEMAP
        for i in range(3):
            c.start(i)
        c.ready()
    else:
        new = Cluster(folder + "/b", flags=[*flags, "--await-leases", "scheduler", "--await-flows", "probe"]).restore(folder + "/backup.tar")
        new.seq, c = c.seq, new
        c.leases(leases, now, listed=c.leases([])["restored_at"])
    reached, end = now, time.time() + 60
    while reached < end:
        time.sleep(1)
        t = int(time.time())
        c.leases([], t)
        c.flows(entries(reached, t), t, watching_since=stamp(start))
        reached = t
    found = until("an outage", lambda: [o for o in c.fresh("outages", since="30m")["outages"] if o["service"] == "checkout"])
    need(not found[0].get("until"), "the outage is over")
    return found[0]["pages"] and "checkout pages, though its gateway's probe had said that it ended"


main(play)
