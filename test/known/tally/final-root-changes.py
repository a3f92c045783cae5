"""db fails, and so does its caller cart, for 30 s. cart's outage becomes final, and is explained by db's.
db then gets better, but 3% of its calls go on failing. cart's final outage is now a root.

CONTROL=1 has db recover fully. The time is replayed.
"""

from rig import *


def main():
    c = Cluster().up()
    t0, seq = time.time() // 3600 * 3600 - 7200, iter(range(1, 9999))
    c.post(
        "/v1/leases",
        {"source": "s", "complete_before": iso(t0 + 3600), "events": [acquire("10.0.0.%d" % (i + 1), s, t0 - 5) for i, s in enumerate(["web", "cart", "db"])]},
    )

    def play(start, end):
        for w in range(start, end, 10):
            share = 60 if 100 <= w < 300 else 3 if w >= 300 and not CONTROL else 0
            calls = [flow(t0 + w + 1, "10.0.0.2", "10.0.0.3", failed=i % 100 < share) for i in range(1000)]
            calls += [flow(t0 + w + 1, "10.0.0.1", "10.0.0.2", failed=110 <= w < 140)] * 300
            c.post("/v1/flows", {"source": "p", "run": "r", "seq": next(seq), "complete_before": iso(t0 + w + 10), "flows": calls})
        wait("finality", lambda: c.mark(0) >= t0 + end)
        time.sleep(7)
        outages = c.ask(0, "/v1/outages", from_=t0, to=t0 + 300)["outages"]
        print(end, [(o["service"], o["state"], o["severity"], o["root"], o.get("caused_by")) for o in outages])
        return next(o for o in outages if o["service"] == "cart")

    first, then = play(0, 300), play(300, 700)
    if first["state"] != "final":
        return None  # Waiting for its cause is a fix.
    if first != then:
        return "cart's final outage has changed: %s" % {k: (first.get(k), then.get(k)) for k in sorted({*first, *then}) if first.get(k) != then.get(k)}


run(main)
