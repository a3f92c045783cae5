"""Nodes with 600 MiB each, under ulimit -d, get handovers to ever new services. CONTROL=1 has two services."""

from crig import *

COUNT = 10000


def handover(t: float, i: int) -> dict[str, object]:
    return acquire(t, f"10.8.{i % COUNT >> 8}.{i % COUNT & 255}", f"batch-jobs/nightly-report-{i % 2 if CONTROL else i:030}", workload=f"w{i}")


def test() -> str | bool:
    limited = write("limited", f'#!/bin/sh\nulimit -d {600 << 10}\nexec {LEASEMAP} "$@"\n')
    os.chmod(limited, 0o755)
    ns = cluster(*FAST, program=limited)
    fleet(ns[0])
    for n in range(400):
        t = time.time()
        events = [handover(t, i) for i in range(n * COUNT, (n + 1) * COUNT)]
        code, answer = ns[0].post("/v1/leases", {"source": "one", "complete_before": stamp(t), "events": events}, limit=120)
        if dead := [m.name for m in ns if m.process.poll() is not None]:
            return f"{dead} died after {n * COUNT} events"
        if code != 200:
            say("refused after", n * COUNT, answer)
            break
    return False


main(test)
