"""wilds-3: 1 request in 28 (3.6%) gets a sidecar's 503 UC. CONTROL=1: the backend returns those 503s itself."""

from rig import *


def moment(t, i, late):
    if not late or i % 28:
        return [istio(t, "web", "checkout")]
    if CONTROL:
        return [istio(t, "web", "checkout", 503)]
    return [istio(t, "web", "checkout", 503, "UC", "upstream_reset_before_response_started{connection_termination}")]


def test():
    start = play("istio", moment, rate=20)
    errors, critical = counts(start, "checkout")["web"][1], roots(start)
    failed = sum(o.get("failed", 0) for o in ask("outages", **{"from": iso(start)}).get("outages") or [])
    return critical or failed > errors, f"the edge has {errors} errors, 3.6% of that time's requests; the outage has {failed}; critical roots: {critical}"


main(test)
