"""For one window a proxy with no route refuses all of job's calls, while it relays web's to db. recompute --to then checks the final outages.
Until that window its backend was another. With CONTROL=1 it was always db.
"""

from rig import *


def main():
    c = Cluster(flags=["--close-delay", "2s", "--outage-pause", "2s"]).up()
    t = int(time.time() // 60 * 60 - 900)
    events = [acquire("10.5.0.%d" % (i + 1), name, t - 5) for i, name in enumerate(["web", "db", "job", "old"])] + [
        acquire("10.5.0.9", "px", t - 5, role="proxy")
    ]
    flows = []
    for w in range(t, t + 600, 10):
        flows += [flow(w + 1, "10.5.0.1", "10.5.0.9"), flow(w + 1, "10.5.0.9", "10.5.0.4" if w < t + 120 and not CONTROL else "10.5.0.2")]
        flows += [flow(w + 2, "10.5.0.3", "10.5.0.9", failed=w == t + 120)] * 25 * (w >= t + 120)
    c.post("/v1/leases", {"source": "s", "complete_before": iso(t + 600), "events": events})
    c.post("/v1/flows", {"source": "p", "run": "r", "seq": 1, "complete_before": iso(t + 600), "flows": flows}, expect=(200,))
    wait("finality", lambda: c.mark(0) >= t + 600)
    time.sleep(4)
    with open(c.dir + "/all.jsonl", "w") as f:
        f.writelines(json.dumps(x) + "\n" for x in events + flows)
    done = c.command(0, "recompute", c.dir + "/all.jsonl")
    print([(o["service"], o["failed"], o["state"]) for o in c.ask(0, "/v1/outages", from_=t)["outages"]], "\n" + done.stdout)
    if done.returncode:
        return "recompute --to exits %d: %s" % (done.returncode, done.stdout.splitlines()[1])


run(main)
