"""An imported outage pages, if the cluster also has a live probe.

A file with the last 25 s of failed calls is imported. CONTROL=1: the live probe has ended before that.
"""

import time

from rig import *


def play():
    c = Cluster()
    c.watch()
    f = Fleet(int(time.time()) // 10 * 10 - 5 * MINUTE)
    f.calls("web", "search", 5)
    a, b = f.service("backup-job"), f.service("archive")
    c.replay(f, int(time.time()))
    zero = int(time.time())
    if CONTROL:
        c.text("/v1/flows", dict(source="probe", run="r", seq=c.seq["probe"] + 1, flows=[], last=True))
    c.live(f, running=lambda name, t: name != "probe" or not CONTROL)
    rows = (f"{iso(zero - 25 + i / 10)},{a}:{40000 + i},{b}:443,{str(i >= 50).lower()}\n" for i in range(250))
    with open(c.folder + "/firewall.csv", "w") as file:
        file.write("time,src,dst,failed\n" + "".join(rows))
    need(c.show("import", file.name)[0] == 0, "the import failed")
    while (t := int(time.time() - zero)) < 110:
        if "LeasemapRootFailing:archive" in c.alerts():
            print([brief(o, zero) for o in c.outages()])
            return f"an outage that only an import shows paged after {t} s"
        time.sleep(1)
    need(c.outages(service="archive"), "the import shows no outage")


main(play)
