"""wilds-11: a VirtualService's route is named "checkout v2", and its backend fails. CONTROL=1: it is named "checkout-v2"."""

from rig import *


def moment(t, i, late):
    return [istio(t, "web", "search"), istio(t, "web", "checkout", 500 if late else 200, route="checkout-v2" if CONTROL else "checkout v2")]


def test():
    start = play("istio", moment)
    got = roots(start)
    return got != ["checkout"], f"critical roots: {got}; requests and errors at checkout: {counts(start, 'checkout')}"


main(test)
