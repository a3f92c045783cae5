"""One node of three is stopped for longer than `outage-pause`, and the operator drains it, as the notice says. CONTROL=1 has a fourth node."""

from crig import *


def test() -> str | bool:
    ns = cluster(*FAST)
    a, c = ns[0], ns[2]
    if CONTROL:
        ns.append(Node("d", 3))
        ns[3].start(*peers(ns[:3]))
        healthy(ns)
    fleet(a)
    time.sleep(5)
    c.stop()
    until("the node to be silent", lambda: not a.status()["healthy"])
    drain = spawn("drain.log", LEASEMAP, "nodes", "drain", "c", "--to", a.to)
    time.sleep(5)
    say("the drain:", drain.poll(), run("cat", path("drain.log")).text[:300])
    t = window() + 30
    sleep_to(t + 10)
    say("during:", a.final(t, t + 10)["warnings"])
    c.start()
    healthy(ns)
    unused = a.cli("unused", "search", "--from", stamp(t), "--to-time", stamp(t + 10), check=False)
    say("once it is back, unused exits with", unused.returncode, unused.text)
    return "node_out_of_reach" in codes(a.final(t, t + 10)) and "windows that began after the drain was ordered keep node_out_of_reach"


main(test)
