"""rota-1: nginx is given a wrong port for catalog, and is rolled back 35 s later. The page never resolves.
CONTROL=1: catalog is dead for those 35 s instead."""

from rig import *


def test(s):
    s.mark("a bad route")
    if CONTROL:
        s.signal("catalog")
    else:
        s.upstreams["catalog"] = ["10.1.0.11:8081"]
        s.nginx()
    s.watch(35)
    s.mark("rolled back")
    if CONTROL:
        s.run("catalog")
    else:
        s.upstreams["catalog"] = ["10.1.0.11:8080"]
        s.nginx()
    s.watch(45)
    s.watch(int(os.environ.get("WAIT", 105)), lambda: not s.paging())
    print(s.ask("outages catalog"))
    assert not s.truth(30), "calls still fail"
    return s.paging(), f"{time.time() - s.t0:.0f} s after the last failed call, pages for {s.paging()}"


main(
    test,
    pods={**some("ingress"), "catalog": ("10.1.0.11", "team=content", []), "web": ("10.1.0.30", "", [f"loop:pool:http:{INGRESS}:80/catalog"])},
    upstreams={"catalog": UPSTREAMS["catalog"]},
)
