"""rota-8: nginx's upstream for catalog is given the address of Redis, and is rolled back 35 s later. Redis serves all its callers, and pages for good.
TO=10.1.0.111 gives an address that nobody holds. CONTROL=1: catalog is dead for those 35 s instead."""

from rig import *


def test(s):
    s.mark("a bad route")
    if CONTROL:
        s.signal("catalog")
    else:
        s.upstreams["catalog"] = [os.environ.get("TO", REDIS) + ":8080"]
        s.nginx()
    s.watch(35)
    print(s.ask("failing"))
    during = s.paging()
    s.mark("rolled back")
    if CONTROL:
        s.run("catalog")
    else:
        s.upstreams["catalog"] = ["10.1.0.11:8080"]
        s.nginx()
    s.watch(45)
    s.watch(int(os.environ.get("WAIT", 105)), lambda: not s.paging())
    assert not s.truth(30), "calls still fail"
    return s.paging() or set(during) - {"catalog", "ingress"}, f"pages for {during}; {time.time() - s.t0:.0f} s after the rollback, for {s.paging()}"


main(
    test,
    pods={**some("ingress", "redis", "cart"), "catalog": ("10.1.0.11", "team=content", []), "web": ("10.1.0.30", "", [f"loop:pool:http:{INGRESS}:80/catalog"])},
    upstreams={"catalog": UPSTREAMS["catalog"]},
)
