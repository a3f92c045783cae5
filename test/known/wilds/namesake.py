"""wilds-5: two Kubernetes clusters have the Service shop/checkout. East's dies. CONTROL=1: west's has another name."""

from rig import *

EXTRA = [
    ("10.2.0.11", "east/web", ""),
    ("10.2.0.21", "east/checkout", ""),
    ("10.97.0.21", "east/checkout", ""),
    ("10.3.0.11", "west/web", ""),
    ("10.3.0.21", "west/checkout", ""),
    ("10.98.0.21", "west/checkout", ""),
]


def moment(t, i, late):
    west = istio(t, "10.3.0.11", "basket" if CONTROL else "checkout", host="10.3.0.21:8080", called="10.98.0.21:8080")
    if late:
        return [west, istio(t, "10.2.0.11", "checkout", 503, "UH", "no_healthy_upstream", host=None, own=None, called="10.97.0.21:8080")]
    return [west, istio(t, "10.2.0.11", "checkout", host="10.2.0.21:8080", called="10.97.0.21:8080")]


def test():
    start = play("istio", moment, EXTRA)
    got = roots(start)
    return got != ["east/checkout"], f"critical roots: {got}; requests and errors at west/checkout: {counts(start, 'west/checkout')}"


main(test)
