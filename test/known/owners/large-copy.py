#!/usr/bin/env python3
"""owners-7: a lease request within the limits gets 429 for ever, if another source's copies of its events are archived.
CONTROL=1 sends it before they are archived."""

import json
import time

from rig import CONTROL, HOUR, NOW, S, advance, call, leases, once, run, ts


def test():
    T = NOW - 10 * HOUR
    events = [
        dict(kind="acquire", time=ts(T), address="fd00::%x" % i, workload=str(i).ljust(512, "w"), service="s" * 512, name="n" * 512, node="m" * 512)
        for i in range(14900)
    ]
    leases(events)
    leases([dict(kind="release", time=ts(T + S), address=e["address"], workload=e["workload"]) for e in events])
    if not CONTROL:
        advance(T + 3 * HOUR)
        time.sleep(3)
    request, got = dict(source="renamed", events=events), []
    while len(got) < 6 and 200 not in got:
        status, answer = once("/v1/leases", request, node=len(got) % 3, timeout=30)
        got.append(status)
        time.sleep(1)
    print(len(json.dumps(request)), "bytes:", str(answer)[:140], "healthy:", call("/v1/status")["healthy"])
    return set(got) == {429}, "the answers were %s" % got


run(test)
