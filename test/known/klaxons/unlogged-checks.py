"""sprints-11: a gateway's checks of a dead spare fail, and its log shows every request served, which is only a warning. A load balancer also checks
the gateway by connecting, which makes no line. Nothing should page. CONTROL=1: no such checks."""

from rig import *


def play():
    END = int(time.time()) // 60 * 60 - 60
    Z = END - 5 * MINUTE
    c = Cluster()
    f = Fleet(Z - 900)
    f.route("gw", 443, "shop")
    A = f.address
    f.calls("web", "shop", 0.5, via=("gw", 443))
    f.calls("gw", "shop", 1, during((Z, END)))
    if not CONTROL:
        f.calls("cloud-balancer", "gw", 0.5, port=443)
    lines = [
        dict(time=iso(t + i / 10), src=A["web"] + ":1", dst=A["gw"] + ":443", backend=A["shop"] + ":8080", status=200)
        for t in range(f.start, END)
        for i in range(2)
    ]
    c.text("/v1/flows", dict(source="log", run="r", seq=1, requests=lines, complete_before=iso(END), watching_since=iso(f.start)))
    c.replay(f, END)
    for o in c.outages(Z - 60):
        print(brief(o, Z))
    up, pages = c.scrape()
    need(up, "stale")
    if pages:
        return "shop pages, though the gateway's log shows all 600 requests served"


main(play)
