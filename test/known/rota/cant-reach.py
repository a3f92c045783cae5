"""rota-7: the proxy in front of checkout dies. `leasemap failing` says that checkout "can't reach" it, though checkout calls nothing.
CONTROL=1: checkout dies instead."""

from rig import *


def test(s):
    s.mark("the fault")
    [s.signal(n, keep="lb-log") for n in (("checkout-1", "checkout-2") if CONTROL else ("lb",))]
    s.watch(35)
    print(text := s.ask("failing"))
    assert "checkout" in text
    rows = [" ".join(r.split()) for r in text.splitlines() if r.strip("! ").startswith("checkout ") and "can't reach" in r]
    return rows, rows or "nothing says that checkout can't reach something"


main(test, pods={**some("lb", "partner"), **{n: (*PODS[n][:2], []) for n in ("checkout-1", "checkout-2")}})
