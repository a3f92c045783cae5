"""Retention begins within an hour, and answers keep all of that hour. recompute --to is given the cluster's own export of leases for it.
CONTROL=1 has a retention that covers all the flows.
"""

from rig import *


def main():
    c = Cluster(flags=["--close-delay", "2s", "--outage-pause", "2s", "--fine-retention", "1h", "--retention", "9h" if CONTROL else "2h"]).up()
    t = time.time() // 3600 * 3600 - 6 * 3600
    end = t + 2 * 3600 + 1800
    flows = [flow(w + 1, "10.5.0.1", "10.5.0.2") for w in range(int(t), int(end), 10)]
    c.post("/v1/leases", {"source": "s", "complete_before": iso(end), "events": [acquire("10.5.0.1", "web", t - 5), acquire("10.5.0.2", "db", t - 5)]})
    c.post("/v1/flows", {"source": "p", "run": "r", "seq": 1, "complete_before": iso(end), "flows": flows}, expect=(200,))
    wait("finality", lambda: c.mark(0) >= end)
    wait("the roll-up", lambda: secs(c.ask(0, "/v1/edges", from_=t, to=t + 10)["to"]) > t + 10)
    export = c.command(0, "leases", "export", "--from", iso(t), "--to-time", iso(end))
    print(export.stdout[:900], export.stderr)
    if export.returncode:
        raise RuntimeError(export.stderr)
    open(c.dir + "/claims", "w").write(export.stdout)
    open(c.dir + "/flows.jsonl", "w").writelines(json.dumps(f) + "\n" for f in flows)
    done = c.command(0, "recompute", "--claims", c.dir + "/claims", c.dir + "/flows.jsonl")
    print(done.stdout[:1500], done.stderr)
    if done.returncode:
        return "recompute --to exits %d against a sound cluster: %s" % (done.returncode, done.stderr.strip()[-200:])


run(main)
