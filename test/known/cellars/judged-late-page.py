"""db is quiet and healthy. It moves to a new address, web dials the old one for two minutes, and db moves again. An unrelated lease source is silent.
It returns after a minute. CONTROL=1 has no silence.
"""

from rig import *


def main():
    c = Cluster(flags=["--close-delay", "2s", "--outage-pause", "1s", "--shards", "1"]).up()
    end = int(time.time() // 60 * 60)
    t, moves, seq = end - 1800, end - 1195, iter(range(1, 9999))
    pod = lambda i, x: acquire("10.5.0.%d" % i, "db", x, workload="db-%d" % i)
    gone = lambda i, x: {"kind": "release", "time": iso(x), "address": "10.5.0.%d" % i, "workload": "db-%d" % i}
    events = [acquire("10.5.0.1", "web", t), pod(2, t), gone(2, moves), pod(3, moves), gone(3, moves + 300), pod(4, moves + 300)]
    calls = lambda x: [flow(x, "10.5.0.1", "10.5.0.2", failed=x >= moves)] * 5 * (x < moves + 120) + [flow(x, "10.4.0.1", "10.5.0.1")]
    send = lambda to, flows: c.post("/v1/flows", {"source": "p", "run": "r", "seq": next(seq), "complete_before": iso(to), "flows": flows}, expect=(200,))
    own = lambda to, events=[]: c.post("/v1/leases", {"source": "s", "scope": ["10.5.0.0/24"], "complete_before": iso(to), "events": events})
    site = lambda to: c.post("/v1/leases", {"source": "site", "scope": ["10.4.0.0/24"], "complete_before": iso(to), "events": [acquire("10.4.0.1", "job", t)]})
    c.post("/v1/sources", {"name": "s", "kind": "leases", "action": "declare"})
    site(end if CONTROL else t + 60)
    for lo in range(t, end, 120):
        send(lo + 120, [f for x in range(lo, lo + 120) for f in calls(x)]), own(lo + 120, [e for e in events if iso(lo) <= e["time"] < iso(lo + 120)])
        time.sleep(1)
    every(1, lambda: (send(now := time.time(), calls(now)), own(now), CONTROL and site(now)))
    seen = []
    for i in range(90):
        if i == 60 and not CONTROL:
            every(1, lambda: site(time.time()))
        text = call(c.port(0), "/metrics/failing")[1].get("text", "")
        seen.append(any('service="db"' in line and 'root="true"' in line for line in text.splitlines()))
        time.sleep(1)
    print("".join("P" if s else "." for s in seen))
    if any(seen):
        return "db always had an address, and no call to it failed, but it pages in %d of %d scrapes" % (sum(seen), len(seen))


run(main)
