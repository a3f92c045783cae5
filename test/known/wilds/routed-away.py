"""wilds-4: a VirtualService sends one path of checkout's host to search, which dies. CONTROL=1: web calls search by its own name."""

from rig import *


def moment(t, i, late):
    routed = {} if CONTROL else dict(called=VIPS["checkout"] + ":8080", authority="checkout:8080", route="-")
    dead = dict(status=503, flags="UH", details="no_healthy_upstream", host=None, own=None) if late else {}
    return [istio(t, "bff", "checkout"), istio(t, "web", "search", **routed, **dead)]


def test():
    start = play("istio", moment)
    got, search, checkout = roots(start), counts(start, "search"), counts(start, "checkout")
    return got != ["search"] or not search["web"][1], f"critical roots: {got}; requests and errors at search {search}, at checkout {checkout}"


main(test)
