#!/usr/bin/env python3
"""The runbook's empty cluster gives a lost tenant's spooled calls to a range, with no notice.

CONTROL=1 takes the runbook's other choice, and restores a backup.
"""

import time

import rig

AWAIT = ["--await-leases", "static,scheduler,hold", "--await-flows", "probe"]


def test() -> str | None:
    old = rig.Cluster("old").create()
    old.static("10.0.0.0/24 office\n10.1.0.9 checkout\n")
    rig.until("the agent", lambda: old.get("/v1/whois", address="10.0.0.4").get("service") == "office")
    t = time.time()
    web = rig.acquire(t, "10.0.0.2", "web")
    old.leases("scheduler", events=[web], complete_before=rig.stamp(t))
    old.cli("backup", rig.path("backup.tar"))
    t = time.time()
    cluster = old.leases("scheduler", events=[rig.acquire(t, "10.0.0.4", "job")], complete_before=rig.stamp(t))["cluster_id"]
    old.flows("probe", 1, [rig.flow(t, "10.0.0.4", "10.1.0.9")], complete_before=rig.stamp(t), clock=rig.stamp(time.time()))
    old.stop()

    # The job calls and ends during the outage. The probe and the scheduler keep their requests.
    start = t // 10 * 10 + 10
    time.sleep(start + 10 - time.time())
    new = rig.Cluster("new")
    if rig.CONTROL:
        new.restore(rig.path("backup.tar"), [""] * 3, *AWAIT)
    else:
        new.create([""] * 3, *AWAIT)
    calls = [rig.flow(start + 1, src, "10.1.0.9") for src in ("10.0.0.2", "10.0.0.4")]
    now = rig.stamp(time.time())
    new.flows("probe", 2, calls, watching_since=rig.stamp(t), complete_before=now, clock=now)
    release = {"kind": "release", "time": rig.stamp(start + 5), "address": "10.0.0.4", "workload": "job-1"}
    due = new.leases("scheduler", events=[release], cluster_id=cluster)
    if not due["must_list"]:
        raise rig.HarnessError("no listing was asked for")
    new.leases("scheduler", events=[web, release], cluster_id=due["cluster_id"], listed=due["restored_at"], complete_before=now)
    new.cli("sources", "retire", "hold", "--kind", "leases")
    new.wait_final(start + 10)
    answer = new.ask("/v1/edges", start, start + 10, callee="checkout")
    rig.say([(e["caller"], e["flows"], e["confirmed"]) for e in answer["edges"]], answer["windows"], answer["warnings"])
    if ("office", "checkout") in rig.edges(answer):
        return f"the job's call is final under the range's name, with the warnings {rig.codes(answer)}"
    return None


rig.main(test)
