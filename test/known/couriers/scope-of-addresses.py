"""couriers-9: a scheduler reserves a scope of one address, beside a lease of 0.0.0.0/0. web calls it between its tenants. CONTROL=1 states it as a /31."""

from rig import *


def play(w):
    w.start("--close-delay", "5s", owners={WEB: "web", "0.0.0.0/0": "internet"})
    t = time.time()
    scope = ["10.4.0.6/31"] if CONTROL else ["10.4.0.7/32"]
    said = {"source": "vms", "scope": scope, "scope_reserved": True}
    w.http("/v1/leases", {**said, "events": [], "complete_before": stamp(t)})
    time.sleep(6)
    w.http(
        "/v1/flows",
        {"source": "calls", "run": "r", "seq": 1, "last": True, "flows": [{"time": stamp(t + 5), "src": WEB + ":40000", "dst": "10.4.0.7:80", "failed": True}]},
    )
    events = [
        {"kind": "acquire", "time": stamp(t + 1), "address": "10.4.0.7", "workload": "db-1", "service": "db"},
        {"kind": "release", "time": stamp(t + 3), "address": "10.4.0.7", "workload": "db-1"},
    ]
    for _ in range(20):
        w.http("/v1/leases", {**said, "events": events, "complete_before": stamp(time.time())})
        events = time.sleep(1) or []
    callees = [e["callee"] for e in w.final(t + 5, t + 5)["edges"] if e.get("failed")]
    w.saw = f"the call between tenants is final at {callees}"
    return w.saw if "internet" in callees else None


main(play)
