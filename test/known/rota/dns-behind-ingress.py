"""rota-5: nginx finds its backends by DNS, and the DNS server dies. Each healthy backend pages beside it.
CONTROL=1: nginx has the addresses, and only another caller uses DNS."""

from rig import *


def test(s):
    s.mark("dns dies")
    s.signal("dns")
    s.watch(70)
    print(s.ask("failing"))
    print(s.truth(30))
    return s.paging() != ["dns"], f"pages for {s.paging()}"


main(
    test,
    pods={
        **some("ingress", "dns", "search", "payments", "billing", "mobile"),
        "catalog": ("10.1.0.11", "team=content", []),
        "web": ("10.1.0.30", "", [f"loop:pool:http:{INGRESS}:80/catalog"]),
    },
    upstreams={u: UPSTREAMS[u] if CONTROL else [] for u in ("catalog", "search")},
)
