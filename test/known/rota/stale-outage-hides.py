"""rota-9: a release of catalog calls payments at a wrong port, and is rolled back. A minute later catalog itself answers only 500s, and does not page.
CONTROL=1: payments is dead for that time instead."""

from rig import *


def release(s, port):
    s.signal("catalog")
    s.pods["catalog"] = ("10.1.0.11", "", [f"new:http:10.2.0.13:{port}/payments"])
    s.run("catalog")


def test(s):
    s.mark("a bad release")
    s.signal("payments") if CONTROL else release(s, 8081)
    s.watch(35)
    s.mark("rolled back")
    s.run("payments") if CONTROL else release(s, 8080)
    s.watch(75)
    assert not s.truth(60), "calls still fail"
    s.mark("catalog answers 500")
    s.write("500/catalog", "")
    s.watch(70, lambda: any(p[0] == "catalog" for p in s.pages))
    print(s.ask("failing"))
    print(s.truth(15))
    return "catalog" not in s.paging(), f"{time.time() - s.t0:.0f} s into catalog's own total outage, pages for {s.paging()}"


main(
    test,
    pods={
        **some("ingress", "payments"),
        "catalog": ("10.1.0.11", "team=content", ["new:http:10.2.0.13:8080/payments"]),
        "web": ("10.1.0.30", "", [f"loop:pool:http:{INGRESS}:80/catalog"]),
    },
    upstreams={"catalog": UPSTREAMS["catalog"]},
)
