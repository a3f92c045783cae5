"""rota-3: both copies of checkout die for 40 s, and one comes back. Every request is served again, and the page stays.
CONTROL=1: only the other copy dies, so the end state is the same."""

from rig import *


def test(s):
    s.mark("checkout dies")
    s.signal("checkout-2")
    CONTROL or s.signal("checkout-1")
    s.watch(40)
    s.mark("one copy is back")
    CONTROL or s.run("checkout-1")
    s.watch(45)
    s.watch(int(os.environ.get("WAIT", 105)), lambda: not s.paging())
    print(s.ask("outages checkout"))
    assert not s.truth(30), "calls still fail"
    return s.paging(), f"{time.time() - s.t0:.0f} s after one copy came back and served every request, pages for {s.paging()}"


main(test, pods={**some("lb", "partner"), **{n: (*PODS[n][:2], []) for n in ("checkout-1", "checkout-2")}})
