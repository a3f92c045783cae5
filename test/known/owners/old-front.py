#!/usr/bin/env python3
"""owners-2: a front with two backends, whose routes are older than retention. Default settings; 32 days are replayed.
CONTROL=1 gives the front one backend."""

import time

from rig import CONTROL, DAY, HOUR, NOW, S, acquire, advance, edges, flow, flows, leases, once, run, ts


def test():
    T = NOW - 40 * DAY
    routes = [dict(kind="route", time=ts(T), service="checkout.svc", port=80, backend=b) for b in ["checkout", "checkout-canary"][: 2 - CONTROL]]
    leases(routes + [acquire(T, "10.0.0.%d" % (i + 1), s) for i, s in enumerate(["cart", "checkout", "checkout-canary", "checkout.svc"])])
    listed = []
    for seq, t in enumerate([T + DAY, T + 33 * DAY], 1):
        advance(t - HOUR)
        time.sleep(6)  # Lets the cluster tidy what has left retention.
        flows(seq, [flow(t + i * S // 4, "10.0.0.1", "10.0.0.4", failed=True) for i in range(40)])
        advance(t + 10 * S)
        answer = edges(t, t + 10 * S, "callee=checkout")
        listed.append([(f["caller"], f["callee"], f["failed"]) for f in answer["failing"]])
        print("day", (t - T) // DAY, "failing:", listed[-1], "warnings:", [w["code"] for w in answer["warnings"]])
    status, again = once("/v1/leases", dict(source="sched", events=routes))
    print("the same routes again:", status, again.get("error", ""))
    assert listed[0], "the front was never listed"
    return not listed[1] or status != 200, "callers rejected at the front on day 33: %s; a repeat of its routes gets %d" % (listed[1], status)


run(test)
