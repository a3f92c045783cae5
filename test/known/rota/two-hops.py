"""rota-11: web -> ingress -> catalog -> pricing -> postgres, and Postgres dies. Catalog pages too, though the blast radius of Postgres lists it.
CONTROL=1: catalog calls Postgres itself."""

from rig import *


def test(s):
    s.mark("postgres dies")
    s.signal("postgres")
    s.watch(70)
    print(s.ask("failing"))
    print(s.ask("blast postgres"))
    return s.paging() != ["postgres"], f"pages for {s.paging()}"


main(
    test,
    pods={
        **some("ingress", "postgres"),
        "pricing": ("10.2.0.14", "", [f"pool:pg:{PG}:5432"]),
        "catalog": ("10.1.0.11", "team=content", [f"pool:pg:{PG}:5432" if CONTROL else "pool:http:10.2.0.14:8080/pricing"]),
        "web": ("10.1.0.30", "", [f"loop:pool:http:{INGRESS}:80/catalog"]),
    },
    upstreams={"catalog": UPSTREAMS["catalog"]},
)
