"""Parked rows of 1,200 pairs are moved to scratch files. One of those is cut short on one node, and the lease source returns.
HOW=flip damages a byte instead. CONTROL=1 leaves the file whole. A node that exits is started again, as a supervisor would.
"""

import glob

from rig import *


def main():
    c = Cluster(flags=["--close-delay", "2s", "--outage-pause", "2s", "--shards", "1"]).up()
    s = Silence(c, 0.25, before=0.05)
    s.STEP = 60
    s.leases("site", s.stop, events=[acquire("10.4.0.%d" % i, "a%d" % i, s.start) for i in range(10, 50)])
    s.leases("other", s.start, events=[acquire("10.5.0.%d" % i, "b%d" % i, s.start) for i in range(10, 40)])
    s.more = lambda t: [flow(t + 2, "10.4.0.%d" % i, "10.5.0.%d" % j) for i in range(10, 50) for j in range(10, 40)]
    s.play()
    scratch = lambda: sorted(glob.glob(c.data(2) + "/scratch/shard-0/*"))
    wait("scratch files", lambda: len(scratch()) > 30, 60)
    time.sleep(3)
    print(len(scratch()), scratch()[20])
    if not CONTROL:
        flip(scratch()[20]) if os.environ.get("HOW") == "flip" else os.truncate(scratch()[20], 100)
    s.back()
    wait("finality", lambda: c.mark(0) >= s.end - 10)
    for _ in range(60):
        time.sleep(1)
        if 2 not in c.running():
            print("n2 has exited:", c.log(2)[-300:])
            c.start(2)
    status = c.status(2)
    print([l[:300] for l in c.log(2).splitlines() if "WARN" in l][-2:])
    c.stop(0), c.stop(1)
    time.sleep(3)
    code, a = call(c.port(2), "/v1/edges?" + urllib.parse.urlencode({"from": iso(s.start), "to": iso(s.end), "callee": "cache"}), timeout=25)
    if code != 200 or a["partial"] or secs(a["final_before"]) < s.end - 10:
        return "a minute on, the node's copy is not repaired (%s), and status said healthy: %s, problems: %s" % (
            a if code != 200 else codes(a),
            status["healthy"],
            status["problems"],
        )


run(main)
