"""KNOWN (many-victims). In one window each of 810 services calls each other one, and fails: 656,000 victims, which is just within
the judge's bound. Nodes have 2 GiB. CONTROL=1: the calls succeed."""

import time

from rig import CONTROL, Cluster, acquire, flow, iso, main

SERVICES, CALLERS_IN_BATCH, WATCHED = 810, 100, 90


def test(c: Cluster) -> list[str]:
    c.up(env={"GOMAXPROCS": "3"})
    start = int(time.time()) // 10 * 10 - 10
    at = [f"10.0.{1 + i // 256}.{i % 256}" for i in range(SERVICES)]

    def progress(before: float, events: list[dict[str, str]]) -> None:
        c.must("/v1/leases", {"source": "scheduler", "events": events, "complete_before": iso(before)})

    progress(start - 100, [acquire(start - 200, a, f"svc-{i}") for i, a in enumerate(at)])
    c.flows([flow(start - 50, at[0], callee) for callee in at], complete_before=iso(start))
    for i in range(0, SERVICES, CALLERS_IN_BATCH):
        c.flows([flow(start + 5, caller, callee, failed=not CONTROL) for caller in at[i : i + CALLERS_IN_BATCH] for callee in at])
    end = time.time() + WATCHED
    try:
        while (now := time.time()) < end and not c.dead():
            c.flows([flow(now, at[0], at[1])], complete_before=iso(now))
            progress(now - 20, [])
            c.call("/metrics/failing", timeout=5)
            time.sleep(1)
    except RuntimeError:
        if not c.dead():
            raise
    return [f"node {n} died: {why}" for n, why in c.dead().items()]


main(test)
