"""rota-12: one of checkout's two copies is dead, which only warns. Its client then pauses for 100 s. Checkout pages, though no request has failed.
CONTROL=1: the client does not pause."""

from rig import *


def test(s):
    s.mark("one copy dies")
    s.signal("checkout-2")
    s.watch(40)
    assert not s.pages, s.pages
    s.mark("a lull")
    CONTROL or s.signal("partner", signal.SIGSTOP)
    s.watch(100)
    s.signal("partner", signal.SIGCONT)
    s.say("requests again")
    s.watch(45)
    return s.pages, f"failed requests: {s.truth(200)}; pages as [service, fired, resolved]: {s.pages}"


main(test, pods={**some("lb", "partner"), **{n: (*PODS[n][:2], []) for n in ("checkout-1", "checkout-2")}})
