#!/usr/bin/env python3
"""owners-9: a repeat of an `unready` that is older than retention makes a healthy service unready.
CONTROL=1 repeats it while it is still inside retention."""

import time

from rig import CONTROL, DAY, NOW, S, acquire, advance, edges, flow, flows, leases, run, ts


def test():
    T = NOW - 40 * DAY
    first = [acquire(T, "10.0.0.1", "cart"), acquire(T, "10.0.0.2", "checkout"), dict(kind="unready", time=ts(T), service="checkout")]
    leases(first)
    leases([dict(kind="ready", time=ts(T + 20 * S), service="checkout")])
    t = T + (20 if CONTROL else 33) * DAY
    advance(t)
    time.sleep(6)

    def ask():
        answer = edges(t, t + 10 * S, "callee=checkout")
        return answer.get("unready_since"), [w["code"] for w in answer["warnings"] if w["code"] == "no_ready_workloads"]

    flows(1, [flow(t + S, "10.0.0.1", "10.0.0.2")])
    advance(t + 10 * S)
    before = ask()
    print("the first request again:", leases(first)["too_late"])
    time.sleep(1)
    after = ask()
    assert before == (None, [])
    return after != before, "a final window said %s before the repeat, and %s after it" % (before, after)


run(test)
