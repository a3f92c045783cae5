"""A node dies, and the only other of its zone has a full disk. CONTROL=1 fills no disk."""

from zrig import *


def test():
    ns = [Node(n, i) for i, n in enumerate(["a1", "a2", "b1", "b2", "c1"])]
    a1, a2, c1 = ns[0], ns[1], ns[4]
    disk(a2, "size=1500m")
    for n in ns:
        n.start(*peers(ns), *FAST, "--zone", n.name[0], "--rebuild-after", "10s")
    found(ns)
    spawn("fleet.log", LEASEMAP, "simulate", "--to", c1.to, "--rate", 20000, "--scale", 0.02, "--duration", "2m", "--progress", "stated")
    time.sleep(10)
    if not CONTROL:
        fill(a2, 50)
    a1.kill()
    done = until("", lambda: (s := c1.status())["nodes"][0]["copies"] == 0 and "copies current" not in str(s["problems"]), 50, must=False)
    tell(c1)
    return not done and c1.status()["nodes"][0]["copies"] > 0 and "a1's copies are not rebuilt after 50 s, though three nodes have room"


main(test)
