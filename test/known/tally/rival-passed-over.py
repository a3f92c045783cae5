"""Two schedulers use one source name by mistake, and the second is refused. Answers say that settling waits for it.
After pass-over its flows get their final owners all the same, so giving it a name of its own is too late.

CONTROL=1 has a pass-over that is longer than the mistake.
"""

from rig import *


def main():
    c = Cluster(flags=["--close-delay", "2s", "--outage-pause", "2s", "--pass-over", "10m" if CONTROL else "10s"]).up()
    t0, seq = time.time(), iter(range(1, 9999))
    leases = lambda name, *events, **more: c.post(
        "/v1/leases", {"source": name, "events": list(events), "complete_before": iso(time.time()), **more}, expect=(200, 409)
    )
    east = lambda: leases("k8s", acquire("10.4.0.9", "checkout", t0), instance="east", scope=["10.4.0.0/24"], scope_reserved=True)
    west = lambda name: leases(
        name, acquire("10.5.0.7", "cart", t0), acquire("10.5.0.8", "db", t0), instance="west", scope=["10.5.0.0/24"], scope_reserved=True
    )
    east()
    if west("k8s")["http"] != 409:
        raise RuntimeError("the second instance was not refused")
    every(0.5, east)
    mistake = every(0.5, lambda: west("k8s"))
    every(0.5, lambda: leases("static", acquire("0.0.0.0/0", "internet", t0), scope=[], scope_ranges=["0.0.0.0/0"]))
    every(
        0.5,
        lambda: c.post(
            "/v1/flows", {"source": "probe", "run": "r", "seq": next(seq), "complete_before": iso(t := time.time()), "flows": [flow(t, "10.5.0.7", "10.5.0.8")]}
        ),
    )
    time.sleep(45)
    end = time.time() // 10 * 10
    a = c.ask(0, "/v1/edges", from_=t0, to=end)
    print("meanwhile:", edges(a), [w["state"] for w in a["windows"]], [w["message"] for w in a["warnings"] if w["code"] == "rival_lease_source"])
    mistake.set()
    time.sleep(1)
    late = west("k8s-west")["too_late"]
    print("under a name of its own:", late)
    every(0.5, lambda: west("k8s-west"))
    wait("finality", lambda: c.mark(0) >= end, 120)
    a = c.ask(0, "/v1/edges", from_=t0, to=end)
    print("final:", edges(a), codes(a))
    if late or set(edges(a)) != {"cart > db"}:
        return "the refused scheduler's leases were too late though no window had settled, and the final windows have %s" % edges(a)


run(main)
