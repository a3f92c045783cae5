"""porters-4: names that begin with "region:" are reserved, but nothing refuses them. Calls to such a service go to another region's."""

from rig import *


def test():
    east, west = regions("--close-delay", "10s")
    Live(west, [acquire("10.128.0.1", "db")])
    calls = Live(east, [acquire("10.0.0.1", "web")])
    time.sleep(12)
    start, name = time.time() // 10 * 10, "other/db" if CONTROL else "region:west/db"
    status = east.raw("POST", "/v1/leases", dict(source="scheduler", events=[acquire("10.0.0.9", name, 0)]), role="leases")[0]
    if status in (400, 403, 409):
        return False, f"refused with {status}"
    calls.calls = [("10.0.0.1", "10.0.0.9:80", 3, False)]
    ask = lambda: west.ask("edges", **{"from": iso(start), "to": iso(start + 20)})
    until("finality", lambda: unix(ask()["final_before"]) >= start + 20, 120)
    a = ask()
    edges = [(e["caller"], e["callee"], e["flows"], [r["callee"] for r in e["regions"]]) for e in a["edges"]]
    return [e[1] for e in edges] != [
        name
    ], f"the calls were to {name} in east; the final edges are {edges}, with the warnings {[w['code'] for w in a['warnings']]}"


main(test)
