"""After a restore, sources that stop before confirming their acquires; each story has its own source and /24. Prints the callers of a final window.
The bug is that a lease with an `end`, or with a later tenant, keeps its calls. CONTROL=1 leaves those two out."""

from rig import *


def main() -> object:
    c = Cluster(flags=["--await-leases", "hold"]).up()

    def send(c, s, ev=(), t=None, **m):
        return c.post("/v1/leases", {"source": s, "run": "r", "events": list(ev), **({"complete_before": at(t)} if t else {}), **m})

    old = send(c, "hold", [acquire("10.9.0.1", "db")], 100)["cluster_id"]
    S = ["last", "last-again", "last-term", "last-next", "last-release", "retire", "retire-again", "retire-term", "retire-next", "live", "last-twice"]
    ip = {s: f"10.0.{i}.7" for i, s in enumerate(S)}
    for s in S:
        if not s.startswith("last"):
            send(c, s, [], 100)
    c.post("/v1/flows", {"source": "p", "run": "r", "seq": 1, "complete_before": at(100), "flows": [flow(50, "10.9.0.1", "10.9.0.1")]})
    final(c, 100)
    c = restore(c, backup(c))
    new = send(c, "hold", cluster_id=old)["cluster_id"]

    def listing(s, ev, t):
        a = send(c, s, cluster_id=new)
        return send(c, s, ev, t, cluster_id=new, **LISTED(a))

    for s in S:
        ev = [acquire(ip[s], s, 200, **({"end": at(20000)} if "term" in s and not CONTROL else {}))]
        if "next" in s and not CONTROL:
            ev.append(acquire(ip[s], "later", 390))
        if s.startswith("last"):
            send(c, s, ev, cluster_id=old, last=True)
        elif s == "live":
            send(c, s, ev, cluster_id=old)
            listing(s, ev, 400)
        else:
            listing(s, [], 150)
            send(c, s, ev, cluster_id=new)
            c.post("/v1/sources", {"name": s, "kind": "leases", "action": "retire"})
        if s == "last-twice":
            send(c, s, ev, cluster_id=old, last=True)
        if s == "last-release":
            send(c, "x", [release(ip[s], s, 300)], last=True)
        if "again" in s:
            send(c, s + "2", ev, last=True)
    c.stop(0)
    c.start(0)
    c.healthy()
    listing("hold", [acquire("10.9.0.1", "db")], 400)
    c.post("/v1/flows", {"source": "p", "run": "r", "seq": 2, "complete_before": at(400), "flows": [flow(355, ip[s], "10.9.0.1") for s in S]})
    try:
        wait("final", lambda: c.mark(0) >= BASE + 400, 50)
    except RuntimeError:
        print(c.command(0, "sources").stdout)
    a = view(c, "edges", 350, 360)
    got = {e["caller"]: e["flows"] for e in a["edges"]}
    print(got, a["windows"][0]["state"], codes(a))
    return ", ".join(s for s in got if "term" in s or "next" in s)


def LISTED(a):
    return {"listed": a["restored_at"]}


run(main)
