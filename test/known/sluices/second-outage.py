#!/usr/bin/env python3
"""sluices-2: 220 of checkout's 1,100 callers fail for 2 minutes. In one window of those, 1,450 other services each call each other once,
with no failure. There should be one outage. CONTROL=1: no such mesh."""

from rig import *

FAIL, MESH = range(200, 320), range(280, 290)
ip = lambda net, i: f"10.{net}.{i // 250}.{i % 250 + 1}"


def mesh(c, w, at):
    s = iso(w + 1)
    for i in range(0, len(at), 50):
        flows = ",".join(f'{{"time":"{s}","src":"{a}:40000","dst":"{b}:80"}}' for a in at[i : i + 50] for b in at)
        body = f'{{"source":"c-probe","run":"r0","seq":{c.seqs["c-probe"] + 1},"flows":[{flows}]}}'.encode()
        c.seqs["c-probe"] += 1
        for _ in range(300):
            try:
                opener.open(f"http://{c.at(0)}/v1/flows", body, 30).read()
                break
            except urllib.error.HTTPError as e:
                if e.code not in (429, 503):
                    raise
                time.sleep(0.2)
        else:
            raise RuntimeError("refused")


def main():
    c = Region("c", "", "--disk-budget", "400000000").init()
    T = window(time.time()) - 650
    callers, at = [ip(1, i) for i in range(1100)], [ip(3, i) for i in range(1450)]
    c.leases(
        [acquire(T - 60, "10.2.0.1", "checkout")]
        + [acquire(T - 60, a, f"caller-{i}") for i, a in enumerate(callers)]
        + [acquire(T - 60, a, f"mesh-{i}") for i, a in enumerate(at)],
        T + 640,
    )
    calls = lambda t: [flow(t, a, "10.2.0.1", failed=int(t - T) in FAIL and i % 5 == 0) for i, a in enumerate(callers[int(t) % 10 :: 10])]
    for w in range(T, T + 650, 10):
        if w - T in MESH and not CONTROL:
            mesh(c, w, at)
        c.flows([f for t in range(w, w + 10) for f in calls(t)], w + 10)
    Live(c, [], calls)
    ask = lambda: c.get(f"/v1/outages?from={iso(T)}")
    wait(lambda: (a := ask()) and not a["stale"] and unix(a["final_before"]) > T + 600, 90, "no fresh answer")
    time.sleep(4)
    a = ask()
    mine = [o for o in a["outages"] if o["service"] == "checkout"]
    return len(mine) != 1 or any(o["pages"] or not o.get("until") for o in mine), str(
        [(o["since"], o.get("until"), o["state"], o["severity"], "root" * o["root"], o["failed"], o["total_victims"], o["victims"][0]["caller"]) for o in mine]
    )


run(main)
