"""Outages behind proxies and silent middleboxes. The argument names the story, and CONTROL=1 leaves its trigger out."""

import time

from rig import CONTROL, Fleet, choose, codes, every, past, release


def retired_with_nothing(c):
    """A probe was declared, never came and was retired. Later a gateway gives up on its only backend."""
    if not CONTROL:
        for action in ("declare", "retire"):
            c.text("/v1/sources", {"action": action, "kind": "flows", "name": "never-came"})
    now = int(time.time())
    f = Fleet(now - 900)
    f.add("gw", "gateway"), f.route("gw", 80, "checkout")

    def play(a, b):
        for t in every(1, a, b):
            f.call(t, "web", "gw")
            if t < now + 15:
                f.call(t + 0.01, "gw", "checkout")

    play(f.start, now)
    c.replay(f, now)
    list(c.live(f, now, 115, play))
    c.show("callers", "checkout")
    return not c.ask("edges", callee="checkout").get("unrelayed") and "nobody is hit"


def rare_lookup(c):
    """A proxy's backend is dead for good, and it tries the released address each second. It calls DNS each 10 minutes. CONTROL: each minute."""
    t0 = past(4000) // 600 * 600
    f, died, end = Fleet(t0), t0 + 900, t0 + 3000
    f.add("pooler", "proxy")
    old = f.add("db")
    f.events.append(release(died, old, "db-0"))
    for t in every(1, t0, end):
        f.call(t, "web", "pooler", 5432)
        f.call(t + 0.01, "pooler", old, 5432, failed=t >= died)
    for t in every(60 if CONTROL else 600, t0, end):
        f.call(t + 0.5, "pooler", "dns", 53)
    c.replay(f, end)
    wrong = []
    for to in range(died + 120, end, 10):
        a = c.ask("edges", to - 300, to, callee="db")
        print(to - died, codes(a), a.get("unrelayed"), [(r["caller"], r["callee"], r.get("ongoing")) for r in a["failing"]])
        if not a.get("unrelayed") and not a["total_ongoing"]:
            wrong.append(to - died)
    c.show("callers", "db", start=died + 480, end=died + 780)
    return wrong and f"the outage is not told at {wrong} s"


def proxy_dies_too(c):
    """db dies, and its proxy refuses and calls DNS. Two minutes later the proxy exits, so scrapes fail too. CONTROL: it does not exit."""
    now = int(time.time())
    f, died = Fleet(now - 1800), now // 60 * 60 - 400
    f.add("px", "proxy")
    for t in every(1, f.start, now):
        gone = t >= died + 120 and not CONTROL
        if t % 15 == 0:
            f.call(t, "scraper", "px", 9100, failed=gone)
        f.call(t, "app", "px", 5432, failed=t >= died)
        if t < died:
            f.call(t, "px", "db", 5432)
        elif t % 30 == 0 and not gone:
            f.call(t, "px", "dns", 53)
    c.replay(f, now)
    c.show("callers", "db"), c.show("callers", "dns")
    paged = {g[1]["callee"] for g in c.gauges("db", "dns") if g[0] == "leasemap_edge_failing_ratio"}
    return paged != {"db"} and f"db died, and the failing ratio is there for {paged}"


choose([rare_lookup, retired_with_nothing, proxy_dies_too])
