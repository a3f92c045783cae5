"""census-1 (the other branch of cellars-11): a real outage vanishes once its leases have been archived. db's only pod crashes again and again for 5 minutes.
An unrelated lease source is silent meanwhile, and returns later. CONTROL=1: it is never silent.
HOW=idle: the reverse, an outage appears. HOW=import: no silence; the same files go through "leasemap import"."""

from rig import *

HOW = os.environ.get("HOW", "")


def main():
    c = Cluster(3).up()
    T = int(time.time() - 4 * 3600) // 600 * 600
    B, END = T + 300, T + 7200
    pod = lambda kind, ip, n, t: {"kind": kind, "time": iso(t), "address": ip, "workload": "db-%d" % n, **({"service": "db"} if kind == "acquire" else {})}
    events, flows = [acquire("10.0.0.1", "web", T - 10), pod("acquire", "10.0.1.0", 0, T - 10)], []
    if HOW == "idle":  # A redeploy. A quiet caller retries the old address, and then finds the new one. Later there is another.
        events += [
            pod("release", "10.0.1.0", 0, B),
            pod("acquire", "10.0.1.1", 1, B - 20),
            pod("acquire", "10.0.1.2", 2, B + 600),
            pod("release", "10.0.1.1", 1, B + 600),
        ]
        flows = [flow(t, "10.0.0.1", "10.0.1.%d" % ((t > B) + (t > B + 600))) for t in range(T + 5, END, 30) if not B < t < B + 20] + [
            flow(B + 1 + i / 2, "10.0.0.1", "10.0.1.0", failed=True) for i in range(12)
        ]
    else:  # Each pod lives for 4 s of 10, and calls to its address then fail.
        for n in range(30):
            events += [pod("release", "10.0.1.%d" % n, n, B + 10 * n + 7), pod("acquire", "10.0.1.%d" % (n + 1), n + 1, B + 10 * n + 13)]
        for i in range(2 * (END - T)):
            t = T + i / 2 + 0.1
            n = min(30, max(0, int((t - B - 3) // 10)))
            flows.append(flow(t, "10.0.0.1", "10.0.1.%d" % n, failed=B + 7 <= t < B + 303 and (t - B - 7) % 10 < 6))
        if HOW == "once":
            events = events[:2] + [pod("release", "10.0.1.0", 0, B + 2), pod("acquire", "10.0.1.1", 1, B + 38)]
            flows = [flow(t, "10.0.0.1", "10.0.1.%d" % (t > B + 38), failed=B + 2 < t < B + 38) for t in (T + i / 2 + 0.1 for i in range(2 * (END - T)))]
    files = [c.dir + "/leases.jsonl", c.dir + "/flows.jsonl"]
    for name, rows in zip(files, (events, flows)):
        open(name, "w").write("".join(json.dumps(x) + "\n" for x in rows))

    def outages(when):
        a = c.ask(0, "/v1/outages", from_=T, to=T + 900)
        got = [(o["service"], o["since"][11:19], o.get("until", "")[11:19], o["severity"], o["failed"]) for o in a["outages"]]
        print(when, got, [o["state"] for o in a["outages"]], codes(a))
        return got

    if HOW == "import" and not CONTROL:
        print(c.command(0, "import", *files).stdout)
    else:
        other = lambda t: c.post("/v1/leases", {"source": "other", "scope": ["10.9.0.0/16"], "events": [], "complete_before": iso(t)})
        other(T)
        cuts = [T - 10, *range(B, T + 800, 120), END]
        c.post("/v1/sources", {"name": "probe", "kind": "flows", "action": "declare"})
        c.post("/v1/sources", {"name": "k8s", "kind": "leases", "action": "declare"})
        for seq, (lo, hi) in enumerate(zip(cuts, cuts[1:]), 1):
            c.post(
                "/v1/flows",
                {
                    "source": "probe",
                    "run": "r",
                    "seq": seq,
                    "watching_since": iso(T),
                    "complete_before": iso(hi),
                    "flows": [f for f in flows if lo <= secs(f["time"]) < hi],
                },
            )
            c.post(
                "/v1/leases",
                {"source": "k8s", "scope": ["10.0.0.0/16"], "events": [e for e in events if lo <= secs(e["time"]) < hi], "complete_before": iso(hi)},
            )
            if CONTROL:
                other(hi)
            time.sleep(4)
            outages("after %d minutes:" % ((hi - T) // 60))
        other(END)
    wait("finality", lambda: c.mark(0) >= END - 30)
    time.sleep(5)
    outages("final:")
    done = c.command(0, "recompute", *files)
    print(done.stdout)
    if "outages differ" in done.stderr:
        return done.stderr.strip().splitlines()[-1]
    assert done.returncode == 0, done.stderr


run(main)
