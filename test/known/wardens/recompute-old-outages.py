"""wardens-13: the new `recompute --to` fails a sound cluster over outages that 0.6.0 made final. CONTROL=1 founds it with the new release."""

import random

from rig import *


def play(folder):
    c = Cluster(folder + "/a", program=LEASEMAP if CONTROL else release_of("0.6.0", folder)).found()
    t, dice = int(time.time()) // 3600 * 3600 - 7200, random.Random(1)
    leases = [acquire(t - 9, f"10.1.0.{i + 1}", f"s{i}", f"s{i}") for i in range(6)]
    share = lambda k: (k - 600) / 1200 if 600 <= k < 1200 else 0
    flows = [flow(t + k + j / 4, "10.1.0.1", f"10.1.0.{i}", failed=dice.random() < share(k)) for k in range(1800) for j in range(3) for i in range(2, 7)]
    for name, rows in (("leases", leases), ("flows", flows)):
        open(f"{folder}/{name}", "w").write("".join(json.dumps(r) + "\n" for r in rows))
    c.leases(leases, t + 1800)
    c.flows(flows, t + 1800)
    until("final outages", lambda: [o["state"] for o in c.ask("outages", t, t + 1800)["outages"]] == ["final"] * 5)
    check = ["recompute", folder + "/leases", folder + "/flows"]
    c.command(*check)
    c.stop()
    c.program = LEASEMAP
    for i in range(3):
        c.start(i)
    until("health", lambda: c.command("status", check=False).returncode == 0)
    done = c.command(*check, check=False)
    return done.returncode and done.stdout + done.stderr


main(play)
