"""rota-2: Postgres is dead for 110 s. Catalog needs it, and gets a request each 15 s. It pages after Postgres has recovered.
CONTROL=1: catalog gets a request each second."""

from rig import *


def test(s):
    s.mark("postgres is killed")
    s.signal("postgres")
    s.watch(110)
    assert s.paging() == ["postgres"], s.paging()
    s.mark("postgres is back")
    s.run("postgres")
    s.watch(90)
    assert not s.truth(80), "calls still fail"
    return s.pages, f"pages that fired after the repair, as [service, fired, resolved]: {s.pages}"


main(
    test,
    pods={
        **some("ingress", "postgres", "catalog", "reports"),
        "web": ("10.1.0.30", "", [f"loop:pool:http:{INGRESS}:80/catalog", f"every={1 if CONTROL else 15}"]),
    },
    upstreams={"catalog": UPSTREAMS["catalog"]},
)
