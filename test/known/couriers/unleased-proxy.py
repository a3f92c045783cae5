"""couriers-12: the ingress's own address has no lease, and checkout loses its pods. CONTROL=1: it has one."""

from lines import *


def test():
    own = HOSTS["ingress"] if CONTROL else "10.1.0.99"
    start = play("nginx", lambda t, i, late: [ingress(t, "web", 503, None) if late else ingress(t, "web")], flags=["--address", own])
    got, seen = roots(start), counts(start, "checkout")
    return got != ["checkout"] or not seen["web"][1], f"critical roots: {got}; requests and errors at checkout: {seen}"


main(test)
