"""A window is final. Then a witness comes for it, and is answered `late`. recompute --to is given all that was acknowledged.
HOW=flow: the window has a witness, and its flow comes late. HOW=undirected: an undirected flow comes late. CONTROL=1 sends nothing late.
"""

from rig import *

HOW = os.environ.get("HOW", "witness")


def main():
    c = Cluster(flags=["--close-delay", "2s", "--outage-pause", "2s"]).up()
    t = time.time() // 60 * 60 - 600
    leases = {
        "source": "s",
        "complete_before": iso(t + 60),
        "events": [acquire("10.5.0.%d" % (i + 1), name, t - 5) for i, name in enumerate(["web", "db", "job"])],
    }
    flows = [flow(t + 1, "10.5.0.1", "10.5.0.2")] + [flow(t + 2, "10.5.0.3", "10.5.0.2", kind="witness")] * (HOW == "flow")
    batch = {"source": "p", "run": "r", "seq": 1, "complete_before": iso(t + 60), "flows": flows}
    c.post("/v1/leases", leases), c.post("/v1/flows", batch, expect=(200,))
    wait("finality", lambda: c.mark(0) >= t + 60)
    with open(c.dir + "/acknowledged.jsonl", "w") as f:
        f.write(json.dumps(leases) + "\n" + json.dumps(batch) + "\n")
    if not CONTROL:
        late = flow(t + 2, "10.5.0.3", "10.5.0.2", **{"witness": {"kind": "witness"}, "undirected": {"undirected": True}, "flow": {}}[HOW])
        c.post("/v1/flows", {"source": "q", "run": "r", "seq": 1, "flows": [late]}, expect=(202,))
    time.sleep(5)
    done = c.command(0, "recompute", c.dir + "/acknowledged.jsonl")
    print(done.stdout, done.stderr)
    if done.returncode:
        return "recompute --to exits %d against a sound cluster: %s" % (done.returncode, " ".join((done.stdout + done.stderr).split())[-200:])


run(main)
