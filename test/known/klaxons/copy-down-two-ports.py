"""A gateway leads to two ports of shop. It tries a dead copy once for each new call, and then uses pooled connections to the others.
Its log shows that every request is served. CONTROL=1: it has no route to the second port."""

import time

from rig import *


def play():
    end = int(time.time()) // 60 * 60 - 60
    zero = end - 15 * MINUTE
    c, f = Cluster(), Fleet(zero - 10 * MINUTE)
    f.route("gw", 443, "shop")
    f.calls("web", "shop", 0.5, during((zero, end)), via=("gw", 443))
    if not CONTROL:
        f.route("gw", 9443, "shop", 9000)
        f.calls("admin", "shop", 0.5, port=9000, via=("gw", 9443))
    at = f.address
    lines = [dict(time=iso(t / 5), src=at["web"] + ":1", dst=at["gw"] + ":443", backend=at["shop"] + ":8080", status=200) for t in range(5 * f.start, 5 * end)]
    c.text("/v1/flows", dict(source="log", run="r", seq=1, requests=lines, complete_before=iso(end), watching_since=iso(f.start)))
    c.replay(f, end)
    if c.pages():
        return "shop pages, though all its requests were served"


main(play)
