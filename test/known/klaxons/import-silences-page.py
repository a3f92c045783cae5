"""Importing a small file about other services resolves the page of a live outage.

Every call to checkout fails, and a live probe reports that. Somebody imports the last minutes of a firewall's log,
which has only good calls between two other services. CONTROL=1: nothing is imported.
"""

import time

from rig import *


def play():
    c = Cluster()
    c.watch()
    zero = int(time.time()) // 10 * 10 + 10
    f = Fleet(zero - 10 * MINUTE)
    f.calls("web", "checkout", 30, during((zero, zero + HOUR)))
    a, b = f.service("backup-job"), f.service("archive")
    c.replay(f, int(time.time()))
    c.live(f, lease_delay=90)
    page = "LeasemapRootFailing:checkout"
    while page not in c.alerts():
        need(time.time() < zero + 60, "checkout never paged")
        time.sleep(1)
    began = int(time.time())
    print(f"checkout pages at {began - zero} s")
    if not CONTROL:
        with open(c.folder + "/firewall.csv", "w") as file:
            file.write("time,src,dst\n" + "".join(f"{iso(t)},{a}:{40000 + t % 1000},{b}:443\n" for t in range(zero - 5, began)))
        need(c.show("import", file.name)[0] == 0, "the import failed")
    last, gone = None, []
    while (t := int(time.time() - zero)) < began - zero + 90:
        alerts, (up, roots) = c.alerts(), c.scrape()
        if (now := (alerts, up, roots)) != last:
            print(f"{t:4d} s  failing_up={up} roots={sorted(roots)} firing={alerts}", [brief(o, zero) for o in c.outages()])
        last = now
        if page not in alerts:
            gone.append(t)
        time.sleep(1)
    if gone:
        return f"the page was resolved from {gone[0]} s to {gone[-1]} s, while every call to checkout failed and its probe reported"


main(play)
