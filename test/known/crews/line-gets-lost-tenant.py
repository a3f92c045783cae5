#!/usr/bin/env python3
"""After a restore, a static line gets the flows of a tenant that borrowed its address since the backup.

CONTROL=1 writes the line as a /31, which the restore does put in doubt.
"""

import time

import rig


def test() -> str | None:
    old = rig.Cluster("old").create()
    old.static(f"10.0.0.4{'/31' if rig.CONTROL else ''} spare\n10.0.0.9 checkout\n")
    rig.until("the agent", lambda: old.get("/v1/whois", address="10.0.0.4").get("service") == "spare")
    old.leases("scheduler", complete_before=rig.stamp(time.time()))
    old.cli("backup", rig.path("backup.tar"))
    time.sleep(4)
    t = time.time() - 2
    release = {"kind": "release", "time": rig.stamp(t + 1), "address": "10.0.0.4", "workload": "job-1"}
    old.leases("scheduler", events=[rig.acquire(t - 1, "10.0.0.4", "job"), release], complete_before=rig.stamp(t + 2))
    rig.say("the old cluster:", old.get("/v1/whois", address="10.0.0.4", at=rig.stamp(t))["service"])
    old.stop()

    new = rig.Cluster("new").restore(rig.path("backup.tar"))
    end = t // 10 * 10 + 10
    new.flows("probe", 1, [rig.flow(t, "10.0.0.4", "10.0.0.9")], complete_before=rig.stamp(end))
    due = new.leases("scheduler")["restored_at"]
    time.sleep(max(0, end - time.time()))
    new.leases("scheduler", listed=due, complete_before=rig.stamp(time.time()))
    new.wait_final(end)
    answer = new.ask("/v1/edges", end - 10, end, callee="checkout")
    rig.say(answer["edges"], [w["message"] for w in answer["warnings"]])
    if ("spare", "checkout") in rig.edges(answer):
        return "the job's call is final, and confirmed, under the static line's name"
    return None


rig.main(test)
