"""A final outage becomes ongoing again, with other victims. Old data is replayed a minute at a time. Usage: final-outage-reopens.py excuse|regroup

excuse: one direct caller of orders fails for 2 minutes. At the same time a gateway with a pool of connections stops relaying to orders, and stays so.
  CONTROL=1: the gateway relays again with the rest.
regroup: an outage spreads from caller to caller, and the first recovers. CONTROL=1: the last caller is spared.
"""

import sys
import time

from rig import *


def play():
    c = Cluster()
    zero = int(time.time()) // 60 * 60 - 20 * MINUTE
    f, ever = Fleet(zero - 30 * MINUTE), zero + HOUR
    f.route("edge-gw", 8443, "orders"), f.route("edge-gw", 8444, "catalog")
    f.calls("browser", "catalog", 2, via=("edge-gw", 8444))
    f.calls("web", "orders", 5)
    if sys.argv[1] == "excuse":
        stop = during((zero, zero + 2 * MINUTE if CONTROL else ever))
        f.calls("partner", "orders", 2, via=("edge-gw", 8443), dropped=lambda t: stop(t) or t // 10 % 6 == 3)  # The pool pauses now and then.
        f.calls("cart", "orders", 3, during((zero, zero + 2 * MINUTE)))
    else:
        f.calls("cart", "orders", 3, during((zero, zero + 300)))
        f.calls("billing", "orders", 3, during((zero + 120, ever)))
        f.calls("partner", "orders", 3, via=("edge-gw", 8443), refused=during((zero + 280, ever)))
        f.calls("reports", "orders", 3, 0 if CONTROL else during((zero + 430, ever)))
    final, keys = {}, ("since", "until", "state", "calls", "failed", "victims")
    for minutes in range(3, 10):
        c.replay(f, zero + minutes * MINUTE)
        now = {o["id"]: o for o in c.outages(zero - 5 * MINUTE, zero + minutes * MINUTE, service="orders")}
        for o in now.values():
            print(f"minute {minutes}: {o['id']} {brief(o, zero)}")
        for id, old in final.items():
            if changed := [k for k in keys if old.get(k) != now.get(id, {}).get(k)]:
                return f"the final outage {id} changed its {', '.join(changed)}"
        final.update({id: o for id, o in now.items() if o["state"] == "final"})
    need(final, "no outage became final")


main(play)
