"""census-3 again, for an idle sender: the numbered batch that it resends has no flows. CONTROL=1: that batch keeps its first complete_before."""

from rig import *


def main():
    c = Cluster(3, ["--close-delay", "3s"] + os.environ.get("SERVE", "").split()).up()
    T = time.time()
    c.post("/v1/leases", {"source": "k8s", "events": [acquire("10.0.0.1", "web", T - 60), acquire("10.0.0.2", "db", T - 60)], "complete_before": iso(T - 60)})
    every(0.5, lambda: c.post("/v1/leases", {"source": "k8s", "events": [], "complete_before": iso(time.time() - 1)}), 900)

    def batch(run, seq, since, progress=None):
        t = time.time()
        return {
            "source": "probe",
            "run": run,
            "seq": seq,
            "watching_since": iso(since),
            "clock": iso(t),
            "complete_before": iso(progress or t),
            "flows": [flow(t, "10.0.0.1", "10.0.0.2")],
        }

    for seq in range(1, 6):
        c.post("/v1/flows", batch("first", seq, T))
        time.sleep(1)
    kept, restart = batch("first", 6, T), time.time()  # It is in the spool as the sender restarts.
    for seq in range(1, 4):  # Live batches go first, and state no progress past the kept one.
        c.post("/v1/flows", batch("second", seq, restart, secs(kept["flows"][0]["time"])))
        time.sleep(1)
    # Everything earlier is now in this request, or acknowledged.
    c.post("/v1/flows", {**kept, "flows": [], "clock": iso(time.time()), **({} if CONTROL else {"complete_before": iso(time.time())})})
    seqs, resent = iter(range(4, 9999)), time.time()
    every(1, lambda: c.post("/v1/flows", batch("second", next(seqs), restart)), 900)
    end = time.time() + int(os.environ.get("WAIT", 60))
    while time.time() < end and c.mark(0) < resent + 20:
        time.sleep(1)
    held = c.mark(0) < resent + 20
    warnings = codes(c.ask(0, "/v1/edges", callee="db", from_=resent + 10, to=resent + 20))
    print("%.0f s later" % (time.time() - resent), c.command(0, "status").stdout.split("Nodes")[0], warnings)
    if held:
        return "finality is %.0f s behind a probe that states its progress each second" % (time.time() - c.mark(0))
    return "sources_silent" in warnings and "windows have sources_silent, though the only probe has never been silent"


run(main)
