"""`leasemap failing` and `leasemap outages` give a plain all-clear while about 2,000 calls have failed in windows that are still open.

70 s ago db's one address was released, and a new job began to call search. All calls of both fail. Lease progress is 95 s behind.
CONTROL=1: it is 2 s behind.
"""

import time

from rig import *


def play():
    c, behind = Cluster(), 2 if CONTROL else 95
    zero = int(time.time()) - 70
    f = Fleet(zero - 5 * MINUTE)
    f.calls("api", "db", 10, during((zero, zero + HOUR)))
    f.calls("new-job", "search", during((zero, zero + HOUR), share=20), 1)
    f.calls("web", "search", 3), f.calls("web", "catalog", 200)
    c.send_leases(f, f.start - 100)
    c.text("/v1/leases", dict(source="scheduler", events=[dict(kind="release", time=iso(zero), address=f.address["db"], workload="db-1")]))
    c.send_flows(f, int(time.time()))
    c.live(f, lease_delay=behind)
    time.sleep(8)
    until(lambda: "new-job" in c.show("callers", "search")[1], "callers does not name new-job")
    shown = {" ".join(q): c.show(*q, "--since", "5m") for q in (("failing",), ("outages", "db"), ("outages", "search"))}
    c.show("callers", "db")
    if clear := [q for q, (code, text) in shown.items() if code == 0 and "WARNING" not in text and "critical" not in text]:
        return f"{clear} find nothing, give no warning and exit 0, though every call to db and of new-job has failed for over 70 s"


main(play)
