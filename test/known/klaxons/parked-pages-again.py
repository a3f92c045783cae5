"""An outage that has recovered pages again when a silent lease source is passed over.

checkout is down for 3 minutes. The scheduler's source stops 10 s before it recovers. CONTROL=1: the source keeps running.
"""

import time

from rig import *


def play():
    c = Cluster("--await-leases", "scheduler,static", "--pass-over", "100s")  # The default of 3 minutes only takes longer.
    c.watch()
    zero = int(time.time()) // 10 * 10 + 20
    f = Fleet(zero - 10 * MINUTE)
    f.calls("web", "checkout", 0.5, during((zero - 170, zero + 10)))
    f.service("legacy-db", source="static", address="192.168.0.5")
    c.extra = {"scheduler": {"scope": ["10.0.0.0/16"]}, "static": {"scope": ["192.168.0.0/24"]}}
    sources = ("scheduler", "static")
    c.replay(f, int(time.time()), sources)
    c.live(f, sources, running=lambda name, t: CONTROL or name != "scheduler" or t < zero)
    last, ended = None, False
    while (t := int(time.time() - zero)) < 170:
        pages, found = "LeasemapRootFailing:checkout" in c.alerts(), c.outages(service="checkout")
        if (now := (pages, [(o["pages"], o.get("until")) for o in found])) != last:
            print(f"{t:4d} s  firing={pages}", [brief(o, zero) for o in found])
        if ended and any(o["pages"] for o in found):
            return f"checkout has been healthy since 10 s, and its outage had ended. At {t} s it goes on again, and pages"
        last, ended = now, ended or any("until" in o for o in found)
        time.sleep(0.5)
    need(ended, "the outage never ended")


main(play)
