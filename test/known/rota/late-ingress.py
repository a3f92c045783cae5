"""rota-10: catalog is redeployed at a new address, and nginx learns of it 20 s late. `(unattributed)` pages, and the page never resolves.
CONTROL=1: nginx learns of it before the old pod stops."""

from rig import *


def test(s):
    def reload():
        s.upstreams["catalog"] = ["10.1.0.12:8080"]
        s.nginx()
        s.watch(2)

    s.mark("a redeploy")
    s.pods["catalog-2"] = ("10.1.0.12", "team=content", [])
    s.pod("catalog-2")
    s.leases()
    s.watch(2)
    s.run("catalog-2")
    s.watch(2)
    CONTROL and reload()
    s.signal("catalog")
    s.remove("catalog")
    del s.lines["10.1.0.11"]
    s.leases()
    s.watch(20)
    reload()
    s.say("nginx has the new address")
    s.watch(60)
    s.watch(80, lambda: not s.paging())
    print(s.ask("failing"))
    assert not s.truth(50), "calls still fail"
    return s.paging() or any(p[0] != "catalog" for p in s.pages), f"after {time.time() - s.t0:.0f} s, pages as [service, fired, resolved]: {s.pages}"


main(
    test,
    pods={**some("ingress"), "catalog": ("10.1.0.11", "team=content", []), "web": ("10.1.0.30", "", [f"loop:pool:http:{INGRESS}:80/catalog"])},
    upstreams={"catalog": UPSTREAMS["catalog"]},
)
