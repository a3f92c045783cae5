"""tenures-5: two programs report one tenant, the old one with a time that is 10 ms later. That one goes, and is retired.
CONTROL=1: both give the same time."""

from programs import *


def main():
    c = Cluster(flags=["--pass-over", "10s"]).up()
    programs, t0 = Programs(c), int(time.time()) // 10 * 10 - 200
    old, new = [acquire("10.1.0.1", "db", t0 - 60 + 0.01 * (not CONTROL))], [acquire("10.1.0.1", "db", t0 - 60), acquire("10.1.0.2", "web", t0 - 60)]
    for name in "old", "new":
        programs.send(name, t0 - 90, start=True, scope=["10.1.0.0/24"])
    programs.send("old", t0, old, old), programs.send("new", t0, new, new)
    for i in range(18):
        programs.send("new", t0 + 120 + i, [], new)
        time.sleep(1)
    c.command(0, "sources", "retire", "old", "--kind", "leases").check_returncode()
    print([programs.send("new", time.time() - i, new, new) for i in (2, 1)])
    now = c.ask(0, "/v1/whois", address="10.1.0.1", at=time.time() + 1)
    print(now)
    return now["service"] != "db" and "a live source holds db's lease, and the address has no owner from now on"


run(main)
