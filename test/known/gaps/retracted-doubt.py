"A claim that yields and is retracted leaves its doubt in another source's lost time. CONTROL=1: it is never sent."

from rig import *


def main() -> object:
    c = Cluster(flags=["--await-leases", "s,other"]).up()
    c.post("/v1/leases", {"source": "other", "open": True, "run": "r", "forgotten": {"from": at(100), "until": at(900)}, "complete_before": at(7200)})
    owner = {"address": "10.0.0.7", "workload": "a", "service": "a", "sure": {"from": at(100)}}
    name = {"address": "10.0.0.7", "workload": "b", "service": "b"}
    draft = [] if CONTROL else [{**name, "sure": {"from": at(300), "until": at(700)}, "yields": "meanwhile"}]
    e = c.post("/v1/leases", {"source": "s", "open": True, "run": "r", "claims": [owner, *draft], "complete_before": at(100)})["epoch"]
    c.post("/v1/leases", {"source": "s", "epoch": e, "run": "r", "claims": [name], "complete_before": at(7200)})
    c.post("/v1/flows", {"source": "p", "run": "r", "seq": 1, "complete_before": at(7200), "flows": [flow(600, "10.0.0.7", "10.0.0.1")]})
    final(c, 7200)
    callers = [row["caller"] for row in view(c, "edges", 600, 610)["edges"]]
    print(callers)
    return callers != ["a"] and "a retracted claim took the owner's call"


run(main)
