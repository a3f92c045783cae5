"""porters-10: one request to /v1/imports, with the leases token, marks every window of the next year with flows_lost."""

from rig import *


def test():
    c = Cluster("c", PORT).init()
    Live(c, [acquire("10.0.0.1", "web"), acquire("10.0.0.2", "api")], [("10.0.0.1", "10.0.0.2:80", 5, False)])
    now = time.time()
    gap = dict(source="probe", first=iso(now), last=iso(now + (0 if CONTROL else 365 * 86400)), lost=5)
    status = c.raw("POST", "/v1/imports", dict(source="import-x", feed="f", hold_at=iso(now), imports=[], finish=True, gaps=[gap]), role="leases")[0]
    if status in (400, 403, 422):
        return False, f"refused with {status}"
    assert status == 200, status
    time.sleep(90)
    a = c.ask("edges", since="10s")
    warnings = [w["code"] for w in a["warnings"]]
    return "flows_lost" in warnings, f"90 s later, the last 10 s have {a['flows']} flows and the warnings {warnings}"


main(test)
