"""audit-1: an acquire that was waiting at a restore counts as listed, so a dead workload keeps its address.

AFTER=1 has that acquire come just after the listing."""

from rig import *

AFTER = os.environ.get("AFTER") == "1"


def main():
    old = Cluster(flags=["--outage-pause", "5s"]).up()
    db, ip = acquire("10.0.0.1", "db"), "10.0.0.7"
    say = lambda c, events, t, **more: c.post("/v1/leases", {"source": "scheduler", "run": "r", "events": events, "complete_before": at(t), **more})
    cluster = say(old, [db], 100)["cluster_id"]
    archive = backup(old)
    # job has the address from 200 s to 205 s, and cart from 210 s to 240 s. job's acquire is 50 s late.
    late = [acquire(ip, "job", 200)]
    say(old, late * CONTROL + [release(ip, "job", 205), acquire(ip, "cart", 210), release(ip, "cart", 240)], 150, cluster_id=cluster)
    c = restore(old, archive)
    answer = say(c, late * (not CONTROL and not AFTER), 160, cluster_id=cluster)
    assert answer["must_list"]
    now = time.time() - BASE
    answer = say(c, [db], 170, cluster_id=answer["cluster_id"], listed=answer["restored_at"])  # Only db's lease still holds.
    assert not answer.get("must_list")
    say(c, late * (not CONTROL and AFTER), now)
    c.post(
        "/v1/flows",
        {
            "source": "probe",
            "run": "r",
            "seq": 1,
            "watching_since": at(0),
            "complete_before": at(300),
            "flows": [flow(220 + i, ip, "10.0.0.1") for i in range(10)],
        },
    )
    final(c, 300)
    a = view(c, "edges", 220, 230, callee="db")
    who = call(c.port(0), "/v1/whois?address=" + ip)[1]
    print("cart's calls:", [(e["caller"], e["flows"], e["confirmed"]) for e in a["edges"]], codes(a), "\nwhois now:", who)
    if a["edges"][0]["caller"] == "job" or who.get("service") == "job":
        return "job, which the listing left out, has cart's calls in a final window, and still has the address"


run(main)
