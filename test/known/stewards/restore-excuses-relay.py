"""stewards-2: after a restore, a stopped relay that paged is put down to a probe that never stopped, and pages no more.

  restore-excuses-relay.py young   the outage was found less than a minute before the backup
  restore-excuses-relay.py old     the backup is release 0.5.1's

CONTROL=1 keeps the data directories in place of the restore.
"""

import sys
import time

from rig import CONTROL, LEASEMAP, Cluster, acquire, flow, main, need, release_of, route, stamp, until

OLD = sys.argv[1:] == ["old"]


def outage(c):
    found = [o for o in c.fresh("outages", since="30m")["outages"] if o["service"] == "checkout"]
    return found and found[0]


def play(folder):
    c = Cluster(folder + "/a", program=release_of("0.5.1", folder) if OLD else LEASEMAP, flags=["--outage-pause", "5s"]).found()
    now = int(time.time())
    start = now // 10 * 10 - 900
    stop = start + (300 if OLD else 700)
    leases = [
        acquire(start, f"10.1.0.{i + 1}", name + "-0", name, "gateway" if name == "gw" else "service") for i, name in enumerate(["web", "gw", "checkout", "db"])
    ]
    leases.append(route(start, "gw", 443, "checkout"))

    def calls(a, b):
        """One probe reports all of them, and never stops. The gateway ejects its only backend at `stop`."""
        both = [flow(t, "10.1.0.1", "10.1.0.2", 443) for t in range(a, b)] + [flow(t, "10.1.0.1", "10.1.0.4") for t in range(a, b)]
        return both + [flow(t, "10.1.0.2", "10.1.0.3") for t in range(a, min(b, stop))]

    c.leases(leases, now)
    c.flows(calls(start, stop - 50), stop - 50, watching_since=stamp(start))
    c.wait("final_before", stop - 50)
    time.sleep(5)
    c.flows(calls(stop - 50, now), now)
    c.wait("final_before", now // 10 * 10 - 40)
    if OLD:
        need(c.fresh("edges", callee="checkout").get("unrelayed"), "0.5.1 lists nobody as unrelayed")
    else:
        until("checkout to page", lambda: (o := outage(c)) and o["pages"])
    c.command("backup", folder + "/backup.tar")
    c.stop()
    c.program = LEASEMAP
    if CONTROL:
        for i in range(3):
            c.start(i)
        c.ready()
    else:
        new = Cluster(folder + "/b", flags=["--await-leases", "scheduler", "--await-flows", "probe"]).restore(folder + "/backup.tar")
        new.seq, c = c.seq, new
        c.leases(leases, now, listed=c.leases([])["restored_at"])
        c.flows(calls(now // 10 * 10 - 30, now), now, watching_since=stamp(start))
    reached = now
    while reached < now + 90:
        time.sleep(1)
        t = int(time.time())
        c.leases([], t)
        c.flows(calls(reached, t), t, watching_since=stamp(start))
        reached = t
    c.wait("final_before", now // 10 * 10 + 20, 30)
    o = outage(c)
    need(o, "there is no outage")
    listed = c.fresh("edges", callee="checkout").get("unrelayed", [])
    if not o["pages"] or not listed:
        return f"the relay is still down, but its outage has severity={o['severity']}, pages={o['pages']}, excuse={o.get('excuse')}, and {len(listed)} callers are listed as unrelayed"


main(play)
