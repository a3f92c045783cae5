"""Real calls on a pair that has ghosts too. The argument names the story, and CONTROL=1 leaves its trigger out. It passes."""

import time

from rig import CONTROL, Fleet, acquire, choose, every, need

CALLS = {"cart": ["d0", "d1", "d2"], "search": ["checkout"] + [f"d{i}" for i in range(3, 10)], "other": ["checkout"] + [f"d{i}" for i in range(10)]}


class Shop:
    """Services of five pods, whose usual calls the cluster has learnt. Leases are 45 s behind."""

    def __init__(self, c):
        self.c, self.now = c, int(time.time())
        self.f = Fleet(self.now - 300)
        self.pods = {s: [f"10.0.{i}.{n}" for n in range(5)] for i, s in enumerate([*CALLS, *CALLS["other"]])}
        self.f.events = [acquire(self.f.start, a, a, s) for s, all_of in self.pods.items() for a in all_of]
        self.usual(self.f.start, self.now)
        c.send(self.f, self.now, self.now - 45)
        self.run(65)

    def usual(self, start, end):
        for t in every(0.5, start, end):
            for caller, callees in CALLS.items():
                for n, address in enumerate(self.pods[caller]):
                    for callee in callees:
                        self.f.call(t, address, self.pods[callee][(n + int(2 * t)) % 5])

    def run(self, seconds):
        *_, self.now = self.c.live(self.f, self.now, seconds, self.usual, 45)

    def hand_over(self):
        """One of cart's addresses goes to search. Returns the lease, which is not sent."""
        address = self.pods["cart"].pop()
        self.pods["search"].append(address)
        return acquire(self.now, address, "next@" + address, "search")

    def label(self):
        (edge,) = self.c.ask("edges", caller="cart", callee="checkout")["edges"]
        print(edge["flows"], edge.get("likely"))
        return edge.get("likely")


def one_real_call(c):
    """A pod of cart calls checkout once. Trigger: another of its addresses has a new tenant that calls checkout too."""
    shop = Shop(c)
    if not CONTROL:
        shop.hand_over()
    shop.run(10)
    need(CONTROL or shop.label() == "ghost", "the ghost is known")
    shop.f.call(shop.now, shop.pods["cart"][0], shop.pods["checkout"][0])
    shop.run(20)
    return shop.label() == "ghost" and "a real call is labelled a ghost"


choose([one_real_call])
