"""What the verdicts on outages leave open. The argument names the story, and CONTROL=1 leaves its trigger out."""

import time

from rig import CONTROL, Fleet, choose, codes, every, past, release, stamp


def missed(c, end):
    c.show("callers", "db", start=end - 300, end=end)
    return not c.ask("edges", end - 300, end, callee="db").get("unrelayed") and "db is dead, and nobody is hit"


def dead_behind(role, start, died):
    f = Fleet(start)
    f.add("box", role)
    f.events.append(release(died, f.add("db"), "db-0"))
    if role == "gateway":
        f.route("box", 80, "db")
    for t in every(1, start, died):
        f.call(t, "box", "db")
    return f


def probe_stops_too(c):
    """A gateway gives up on its only backend. Trigger: another machine's probe ends 20 s later."""
    end = past(120)
    f = dead_behind("gateway", end - 1200, end - 600)
    for t in every(1, f.start, end):
        f.call(t, "web", "box")
    if not CONTROL:
        c.text("/v1/flows", {"source": "other", "run": "r", "complete_before": stamp(end - 580), "last": True})
    c.replay(f, end)
    return missed(c, end)


def proxy_only_looks_up(c, reports=()):
    """A proxy with no route stops trying its dead backend. Trigger: it calls DNS each 30 s."""
    end = past(120)
    f = dead_behind("proxy", end - 1200, end - 600)
    for t in every(1, f.start, end):
        f.call(t, "web", "box")
        if t % 30 == 0 and (reports or not CONTROL):
            f.call(t, "box", "dns", 53)
    for after in reports:
        f.call(end - 600 + after, "box", "tracker")
    c.replay(f, end)
    return missed(c, end) if not reports else "not_relayed" not in codes(c.ask("edges", end - 300, end, callee="db")) and "db is dead, with no warning"


def proxy_reports_twice(c):
    """The same, and it reports the death to a service that it had never called. Trigger: it does so twice."""
    return proxy_only_looks_up(c, [2] if CONTROL else [2, 12])


def proxy_behind_unrouted_gateway(c):
    """The same, with pooled connections and no lookups. Trigger: half of the proxy's calls come by a gateway with no route."""
    end = past(120)
    f = dead_behind("proxy", end - 1200, end - 600)
    f.add("gw", "service" if CONTROL else "gateway")
    for t in every(1, f.start, end):
        f.call(t, "gw", "box")
        f.call(t, "web", "box")
    c.replay(f, end)
    return missed(c, end)


def leaver(c, age, patience):
    end = past(120)
    f = dead_behind("gateway", end - age - 600, end - age)
    for t in every(1, f.start, end):
        f.call(t, "web", "box")
        f.call(t, "box", "dns", 53)
    for t in every(0.25, f.start, end if CONTROL else end - age + patience):
        f.call(t, "batch", "box")
        if t < end - age:
            f.call(t, "box", "db")
    c.replay(f, end)
    return end


def caller_leaves_at_once(c):
    """A gateway has lost db, and web goes on calling. Trigger: a busier caller gave up after 10 s."""
    return missed(c, leaver(c, 600, 10))


def leaver_in_coarse_history(c):
    """The same, 3 hours on, with one hour of single windows. Trigger: the busier caller gave up after a minute."""
    end = leaver(c, 3 * 3600, 60)
    c.command("settings", "set", "fine-retention", "1h", "--yes")
    time.sleep(3)
    return missed(c, end)


def scraper_has_an_edge(c):
    """A proxy has a route for db's port, and a scraper reads its metrics. CONTROL: it is a gateway."""
    end = past(120)
    f = Fleet(end - 600)
    f.add("pool", "gateway" if CONTROL else "proxy")
    f.route("pool", 80, "db")
    for t in every(1, f.start, end):
        f.call(t, "web", "pool")
        f.call(t, "pool", "db")
    for t in every(15, f.start, end):
        f.call(t, "scraper", "pool", 9100)
    c.replay(f, end)
    edges = c.ask("edges", end - 300, end, caller="scraper", callee="db")["edges"]
    return any(e["confirmed"] for e in edges) and "the scraper has a confirmed edge to db"


def ghost_is_failing(c):
    """A new tenant of db's address refuses web's calls for it. Trigger: its lease has not come."""
    end = past(120)
    f, moved = Fleet(end - 600), end - 40
    address = f.add("db")
    for t in every(1, f.start, end):
        f.call(t, "web", address, failed=t >= moved)
    if CONTROL:
        f.events.append({**f.events[0], "time": stamp(moved), "workload": "cache-0", "service": "cache"})
    c.replay(f, end, moved - 20)
    return c.ask("edges", end - 300, end, callee="db")["total_ongoing"] and "db has a confirmed, ongoing row for its next tenant's failures"


def moved(c, looks_up):
    end = past(120)
    f = dead_behind("proxy", end - 1200, end - 600)
    for t in every(1, f.start, end):
        f.call(t, "web", "box")
        if t % 30 == 0 and looks_up:
            f.call(t, "box", "dns", 53)
        if t == end - 600 or t > end - 600 and CONTROL:
            f.call(t, "box", "db2")
    c.replay(f, end)
    c.show("callers", "db", start=end - 300, end=end)
    return c.ask("edges", end - 300, end, callee="db")


def move_pages(c):
    """A proxy with no route moves to a new backend. Trigger: it opens one lasting connection, and then has no flow at all."""
    return moved(c, False).get("unrelayed") and "web is hit, for a backend that its proxy has left"


def move_warns(c):
    """The same, but it goes on calling DNS."""
    return "not_relayed" in codes(moved(c, True)) and "the backend that the proxy has left 'may be down'"


choose(
    [
        probe_stops_too,
        proxy_only_looks_up,
        proxy_reports_twice,
        proxy_behind_unrouted_gateway,
        caller_leaves_at_once,
        leaver_in_coarse_history,
        scraper_has_an_edge,
        ghost_is_failing,
        move_pages,
        move_warns,
    ]
)
