"""rota-4: one of checkout's two copies is dead, which only warns. 80 s later Postgres dies for 30 s. Checkout pages too, and goes on paging.
CONTROL=1: both copies are alive."""

from rig import *


def test(s):
    s.mark("one copy dies")
    CONTROL or s.signal("checkout-2")
    s.watch(80)
    assert not s.pages, s.pages
    s.mark("postgres dies")
    s.signal("postgres")
    s.watch(30)
    s.run("postgres")
    s.say("postgres is back")
    s.watch(90)
    assert not s.truth(60), "calls still fail"
    return any(p[0] != "postgres" for p in s.pages), f"pages as [service, fired, resolved]: {s.pages}"


main(test, pods={**some("lb", "partner", "postgres", "reports"), **{n: (*PODS[n][:2], CHECKOUT[:1]) for n in ("checkout-1", "checkout-2")}})
