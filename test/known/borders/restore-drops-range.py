#!/usr/bin/env python3
"""borders-20: west is restored from a backup that is older than one of its ranges. East's later calls to that range go to the internet, with no warning.
CONTROL=1: the backup is taken after the range was added."""

from rig import *


def main():
    east, west = join(Region("east", "10.1.0.0/16"), Region("west", "10.2.0.0/16"))
    t = time.time()
    Live(east, [acquire(t - 60, "10.1.0.1", "cart"), acquire(t - 60, "0.0.0.0/0", "internet")], lambda t: [flow(t, "10.1.0.1", "10.3.0.1")])
    leases = [acquire(t - 60, "10.3.0.1", "checkout")]
    sender = Live(west, leases)
    time.sleep(12)
    backup = west.backup()
    west.must("regions", "set", "west", "--region-ranges", "10.2.0.0/16,10.3.0.0/16")
    wait(lambda: east.get("/v1/whois?address=10.3.0.1").get("service") == "checkout", 30, "the new range was not copied")
    if CONTROL:
        backup = west.backup()
    sender.stop()
    west.replace(backup)
    asked = west.leases()
    west.leases(leases, time.time(), listed=asked["restored_at"], cluster_id=asked["cluster_id"])
    Live(west)
    start = window(time.time()) + 20
    ask = lambda: east.get(f"/v1/edges?caller=cart&{span(start, start + 10)}")
    wait(lambda: final(ask()), 90, "no window became final")
    a = ask()
    return list(edges(a)) != [("cart", "checkout")] and not a["warnings"], f"final edges after the restore: {edges(a)}, warnings {codes(a)}"


run(main)
