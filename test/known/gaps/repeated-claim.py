"An exact repeat of an archived claim, which displaced a for_good one, is too late. CONTROL=1: the earlier claim yields only meanwhile. LIST=1: in a listing."

from rig import *


def main() -> object:
    c = Cluster(flags=["--await-leases", "s"]).up()
    a = {"address": "10.0.0.7", "workload": "a", "service": "a", "sure": {"from": at(100)}, "since": at(100), "yields": "meanwhile" if CONTROL else "for_good"}
    b = {"address": "10.0.0.7", "workload": "b", "service": "b", "sure": {"from": at(300), "until": at(500)}, "since": at(300)}
    e = c.post("/v1/leases", {"source": "s", "open": True, "run": "r", "claims": [a, b], "complete_before": at(7200)})["epoch"]
    c.post("/v1/flows", {"source": "p", "run": "r", "seq": 1, "complete_before": at(7200), "flows": [flow(600, "10.0.0.7", "10.0.0.1")]})
    final(c, 7200)
    time.sleep(5)
    how = {"open": True, "run": "r2", "claims": [a, b]} if os.environ.get("LIST") else {"epoch": e, "run": "r", "claims": [b]}
    got = c.post("/v1/leases", {"source": "s", **how, "complete_before": at(7200)})
    time.sleep(2)
    w = codes(view(c, "edges", 6000, 6010))
    print(got.get("too_late_claims"), w)
    return got.get("too_late_claims") and "a repeat is too late"


run(main)
