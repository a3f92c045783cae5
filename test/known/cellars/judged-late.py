"""db moves to a new address, and for two minutes web still dials the old one. A quarter of an hour later db moves again.
Those windows are judged after their leases have gone to the archive, since an unrelated lease source was silent.
HOW=import: the same data is imported. DELETED=1: db has no pod in those two minutes.
CONTROL=1 sends it in order, with no silence. recompute --to then checks the final outages.
"""

from rig import *


def main():
    c = Cluster(flags=["--close-delay", "2s", "--outage-pause", "1s", "--shards", "1"]).up()
    t = int(time.time() // 60 * 60 - 9 * 3600)
    moves, end, deleted = t + 605, t + 7200, os.environ.get("DELETED") == "1"
    pod = lambda i, x: acquire("10.5.0.%d" % i, "db", x, workload="db-%d" % i)
    gone = lambda i, x: {"kind": "release", "time": iso(x), "address": "10.5.0.%d" % i, "workload": "db-%d" % i}
    events, job = (
        [acquire("10.5.0.1", "web", t - 5), pod(2, t - 5), gone(2, moves), pod(3, moves + 120 * deleted), gone(3, t + 1500), pod(4, t + 1500)],
        acquire("10.4.0.1", "job", t - 5),
    )
    at = lambda x: "10.5.0.%d" % (2 if x < moves + 120 else 3 if x < t + 1500 else 4)
    flows = [flow(x + i / 10, "10.5.0.1", at(x), failed=moves <= x < moves + 120) for x in range(t, t + 1800) for i in range(5)] + [
        flow(x, "10.4.0.1", "10.5.0.1") for x in range(t, end, 10)
    ]
    files = [c.dir + "/leases.jsonl", c.dir + "/flows.jsonl"]
    for name, rows in zip(files, (events + [job], flows)):
        with open(name, "w") as f:
            f.writelines(json.dumps(x) + "\n" for x in rows)
    if os.environ.get("HOW") == "import" and not CONTROL:
        c.command(0, "import", *files).check_returncode()
    else:
        c.post("/v1/sources", {"name": "s", "kind": "leases", "action": "declare"})
        site = lambda x: c.post("/v1/leases", {"source": "site", "scope": ["10.4.0.0/24"], "complete_before": iso(x), "events": [job]})
        site(end if CONTROL else t + 60)
        for seq, lo in enumerate(range(t, end, 120), 1):
            c.post(
                "/v1/flows",
                {"source": "p", "run": "r", "seq": seq, "complete_before": iso(lo + 120), "flows": [f for f in flows if iso(lo) <= f["time"] < iso(lo + 120)]},
                expect=(200,),
            )
            c.post(
                "/v1/leases",
                {
                    "source": "s",
                    "scope": ["10.5.0.0/24"],
                    "complete_before": iso(lo + 120),
                    "events": [e for e in events if (iso(lo) <= e["time"] or lo == t) and e["time"] < iso(lo + 120)],
                },
            )
            time.sleep(2 if moves - 240 < lo < moves + 360 else 0.05)
        time.sleep(40)
        site(end)
    wait("finality", lambda: c.mark(0) >= end - 10)
    time.sleep(8)
    outages = [(o["service"], o["severity"], o["state"], o["failed"]) for o in c.ask(0, "/v1/outages", from_=t, to=end)["outages"]]
    done = c.command(0, "recompute", *files)
    print(outages, "\n" + done.stdout)
    if done.returncode:
        return "the final outages are %s, and recompute differs: %s" % (outages, done.stdout.splitlines()[1])


run(main)
