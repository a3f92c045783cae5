#!/usr/bin/env python3
"""owners-6: one late batch from before the lease archive's horizon stops live counting.
The archive gets 10 files, as half an hour of live running gives it. CONTROL=1 dates the same late batch 2 minutes back, where leases are in memory.
PODS (up to 100000) is how many addresses the batch has, and WATCH how many seconds to wait. IMPORT=1 sends it with `leasemap import`."""

import atexit
import glob
import json
import os
import subprocess
import time

from rig import (
    CONTROL,
    DIR,
    LEASEMAP,
    NOW,
    PORT,
    S,
    acquire,
    advance,
    call,
    flow,
    flows,
    leases,
    ns,
    once,
    run,
)

PODS, WATCH = int(os.environ.get("PODS", 20000)), int(os.environ.get("WATCH", 40))


def pod(i):
    return "10.%d.%d.%d" % (1 + (i % PODS >> 16), i % PODS >> 8 & 255, i % PODS & 255)


def test():
    start = NOW - 11 * 70 * 60 * S
    leases([acquire(start, "10.0.0.2", "checkout")])
    for part in range(4):
        leases([acquire(start, pod(i), "s%d" % (i % 50)) for i in range(part, PODS, 4)])
    for n in range(1, 11):  # A replay cuts the archive only once in an hour of its own time.
        t = start + n * 70 * 60 * S
        leases([dict(acquire(t - 600 * S, pod(i), "s%d" % (i % 50)), workload="w%d-%d" % (n, i)) for i in range(n % 4, PODS, 4)])
        advance(t)
        time.sleep(1)
    advance(NOW - 40 * S)
    time.sleep(3)
    print("archive files:", len(glob.glob(DIR + "/node-0/data/*/groups/*/leases-*")), flush=True)

    then = NOW - 120 * S if CONTROL else start + 60 * S
    backlog = [flow(then + i * 1000, pod(i), pod(i + 1)) for i in range(PODS)]
    if os.environ.get("IMPORT") == "1":
        with open(DIR + "/old.jsonl", "w") as f:
            f.writelines(json.dumps(record) + "\n" for record in backlog)
        importer = subprocess.Popen([LEASEMAP, "import", "--to", "127.0.0.1:%d" % PORT, DIR + "/old.jsonl"])
        atexit.register(importer.kill)
        time.sleep(2)
    else:
        print("one batch of", PODS, "old flows:", flows(1, backlog, source="was-away", last=True)["status"], flush=True)
    began, shown, refused, seq, sent = time.time(), {}, 0, 0, {}
    answer = {}
    while time.time() - began < WATCH and (time.time() - began < 8 or len(shown) < 12 or answer["stale"]):
        now, seq = time.time_ns(), seq + 1
        leases([acquire(now - S, "10.0.1.%d" % p, "new-%d" % p) for p in range(12) if seq == 1], before=now - 2 * S)
        flows(before=now - 2 * S)
        for p in range(12):  # Live probes, spread over the flow logs.
            status, answer = once("/v1/flows", dict(source="live-%d" % p, run="r", seq=seq, flows=[flow(now, "10.0.1.%d" % p, "10.0.0.2")]))
            sent.setdefault("new-%d" % p, time.time())
            if status == 429:
                refused, why = refused + 1, answer["error"]["message"]
        time.sleep(1)
        answer = call("/v1/edges?callee=checkout")
        for e in answer["edges"]:
            if e["caller"] in sent:
                shown.setdefault(e["caller"], time.time() - sent[e["caller"]])
    print(
        "final_before is %.0f s back;" % (time.time() - ns(answer["final_before"]) / S),
        "after %.0f s: stale %s, warnings %s, refusals %d%s"
        % (time.time() - began, answer["stale"], [w["code"] for w in answer["warnings"]], refused, refused and " (%s)" % why or ""),
    )
    worst = max(shown.values(), default=0)
    return len(shown) < 12 or worst > 10 and refused > 0 or answer[
        "stale"
    ], "%d of 12 new live callers showed within %d s, the slowest after %.1f s; %d live batches were refused" % (len(shown), WATCH, worst, refused)


run(test)
