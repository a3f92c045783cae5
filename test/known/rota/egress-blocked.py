"""rota-6: a firewall rule drops every call that catalog makes. It still answers, with 500s. Its healthy callees page, and it does not.
CONTROL=1: the rule drops the calls to catalog too."""

from rig import *


def test(s):
    s.mark("catalog's calls are dropped")
    s.sh("m1", "nft add rule ip lab fault ip saddr 10.1.0.11 " + ("" if CONTROL else "ct direction original ") + "drop")
    s.watch(90)
    print(s.ask("failing"))
    print(s.truth(30))
    return s.paging() != ["catalog"], f"pages for {s.paging()}"


main(
    test,
    pods={
        **some("ingress", "postgres", "redis"),
        "reports": ("10.2.0.35", "", [f"loop:new:pg:{PG}:5432", "every=0.5"]),
        "cart": ("10.1.0.33", "", [f"loop:new:redis:{REDIS}:6379", "every=0.5"]),
        "catalog": ("10.1.0.11", "team=content", [f"new:pg:{PG}:5432", f"loop:new:pg:{PG}:5432", f"loop:new:redis:{REDIS}:6379"]),
        "web": ("10.1.0.30", "", [f"loop:pool:http:{INGRESS}:80/catalog"]),
    },
    upstreams={"catalog": UPSTREAMS["catalog"]},
)
