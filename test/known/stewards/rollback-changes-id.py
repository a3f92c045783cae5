"""relays-8: a rollback of an unfinalized upgrade changes the ids of outages that began slowly. With "forward", the upgrade does.

CONTROL=1: the nodes restart with the release that they have. $OLD_LEASEMAP is release 0.6.0's program; without it, that is built from $SRC.
"""

import random

from rig import *


def play(folder):
    old = release_of("0.6.0", folder)
    before, after = (old, LEASEMAP) if "forward" in sys.argv else (LEASEMAP, old)
    c = Cluster(folder + "/a", program=old).found()

    def roll(program):
        c.program = program
        for i in range(3):
            c.stop(i), c.start(i)
            until("health", lambda: c.command("status", check=False, node=i).returncode == 0)

    def ongoing():
        time.sleep(5)
        return {o["service"]: (o["id"], unix(o["since"]) - t, o.get("pages")) for o in c.fresh("outages", t, limit=0)["outages"] if not o.get("until")}

    roll(before)
    t, dice = int(time.time()) // 120 * 120 - 1200, random.Random(1)
    c.leases([acquire(t - 9, f"10.1.0.{i + 1}", f"s{i}", f"s{i}") for i in range(31)], t)
    for first in range(0, 1100, 100):  # Each service's failures rise to 50% in 10 minutes. The last ten die at once.
        share = lambda i, k: min(0.5, (k - 500 - 20 * i) / 1200) if i <= 20 else k >= 30 * i
        c.flows(
            [
                flow(t + k + j / 2, "10.1.0.1", f"10.1.0.{i + 1}", failed=dice.random() < share(i, k))
                for k in range(first, first + 100)
                for j in range(2)
                for i in range(1, 31)
            ],
            t + first + 100,
        )
    for final in 600, 1000:  # As with leases that are 100 s late.
        c.leases([], t + final)
        c.wait("final_before", t + final)
        time.sleep(2)
    was = ongoing()
    need(len(was) >= 25, was)
    roll(before if CONTROL else after)
    now = ongoing()
    changed = [s for s in was if now.get(s, [0])[0] != was[s][0]]
    for s in changed:
        print(s, was[s], "->", now.get(s), "the old id leads to", [o["id"] for o in c.fresh("outages", id=was[s][0])["outages"]])
    return changed and f"{len(changed)} of {len(was)} ongoing outages changed their ids, with no new flow or lease"


main(play)
