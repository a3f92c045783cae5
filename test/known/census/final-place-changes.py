"""census-4: a final outage's place changes. db's workload on machine m0 fails for 20 s. 50 s after its start, two other services begin to fail in that zone.
CONTROL=1: they stay well."""

from rig import *


def main():
    c = Cluster(3).up()
    T = int(time.time() - 1200) // 10 * 10
    B = T + 120
    pods = [(s, "10.%d.0.%d" % (i + 1, m + 1), m) for i, s in enumerate(("db", "cache", "search")) for m in range(6)]
    events = [acquire("10.0.0.1", "web", T - 10)] + [
        {**acquire(ip, s, T - 10), "workload": "%s-%d" % (s, m), "node": "m%d" % m, "zone": "z%d" % (m % 3)} for s, ip, m in pods
    ]
    bad = lambda s, m, t: m == 0 and B <= t < B + 20 if s == "db" else not CONTROL and m % 3 == 0 and B + 50 <= t < B + 200
    c.post("/v1/sources", {"name": "probe", "kind": "flows", "action": "declare"})
    seen = []
    for seq, (lo, hi) in enumerate([(T, B + 50), (B + 50, B + 170), (B + 170, B + 300)], 1):
        c.post(
            "/v1/flows",
            {
                "source": "probe",
                "run": "r",
                "seq": seq,
                "watching_since": iso(T),
                "complete_before": iso(hi),
                "flows": [flow(t / 2, "10.0.0.1", ip, failed=bad(s, m, t / 2)) for t in range(2 * lo, 2 * hi) for s, ip, m in pods],
            },
        )
        c.post("/v1/leases", {"source": "k8s", "events": events, "complete_before": iso(hi)})
        wait("finality", lambda: c.mark(0) >= hi)
        time.sleep(4)
        for o in c.ask(0, "/v1/outages", callee="db", from_=T, to=hi)["outages"]:
            print(o["id"], o["state"], o.get("shared"), o.get("shared_by"))
            seen += [(o.get("shared"), o.get("shared_by"))] * (o["state"] == "final")
    assert len(seen) == 3, "the outage was not final each time"
    return any(x != seen[0] for x in seen) and "a final outage's place went from %s to %s" % (seen[0], seen[-1])


run(main)
