"""wardens-15: `serve --replacing` acts at cluster version 8, so a node that goes back to 0.6.0 differs from the others. CONTROL=1 leaves the flag out."""

from rig import *


def play(folder):
    old, t = release_of("0.6.0", folder), int(time.time()) - 300
    c = Cluster(folder + "/a", program=old).found()
    c.leases([acquire(t - 60, "10.1.0.1", "w", "web")], t, last=True)
    c.flows([flow(t - 20, "10.1.0.1", "10.1.0.2")], t)
    c.wait("final_before", t - 10)
    c.command("backup", folder + "/b.tar")
    c.stop()
    c = Cluster(folder + "/b", flags=["--replacing"] * (not CONTROL)).restore(folder + "/b.tar")
    c.stop(2)
    c.program, c.flags = old, []
    c.start(2)
    c.ready()
    c.leases([acquire(t, "10.1.0.0/16", "o", "office")], time.time(), source="ranges", last=True)
    for _ in range(2):
        c.leases([acquire(t + 10, "10.1.0.2", "d", "db")], time.time(), source="newcomer", scope=["10.1.0.0/24"])
    time.sleep(3)
    said = [
        sorted((s["name"], s.get("must_list", False), s.get("complete_before", "")) for s in c.ask("sources", node=i, kind="leases")["sources"])
        for i in range(3)
    ]
    return said[0] != said[2] and f"n0 has {said[0]}, and n2 {said[2]}"


main(play)
