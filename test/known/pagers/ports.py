#!/usr/bin/env python3
"""Calls by the ports of middleboxes and fronts. The argument names the story, and CONTROL=1 leaves its trigger out."""

from rig import CONTROL, Fleet, choose, every, past


def by_gateways(f, end, port, way, period=1, given_up=0, refused=0):
    """A caller reaches a backend by edge and a second gateway. For the last seconds given, edge does not try, or is refused."""
    caller, second, backend = way
    f.add("edge", "gateway")
    f.add(second, "gateway")
    f.route("edge", port, second, port)
    f.route(second, port, backend, port)
    for t in every(period, f.start, end):
        f.call(t, caller, "edge", port)
        if t < end - given_up:
            f.call(t, "edge", second, port, t >= end - refused)
        if t < end - given_up - refused:
            f.call(t, second, backend, port)


def by_front(f, end, port, way, role, given_up=0, fronted=True):
    """A caller reaches a backend by edge, whose route names a front."""
    caller, backend = way
    f.add("edge", role)
    f.add("svc", "front")
    f.route("edge", port, "svc" if fronted else backend, port)
    f.route("svc", port, backend)
    for t in every(1, f.start, end):
        f.call(t, caller, "edge", port)
        if t < end - given_up:
            f.call(t, "edge", backend)


def blames_another(c, f, end):
    c.replay(f, end)
    views = [[u["behind"] for u in c.ask("edges", end - 300, end, **q).get("unrelayed", [])] for q in ({"callee": "db"}, {"caller": "shop"})]
    return views != [["edge"]] * 2 and f"edge gave up on shop's calls, and the answers about db and shop blame {views}"


def twin_port(c):
    """edge gives up on shop's port of mesh. Trigger: another port of mesh leads to db too."""
    end = past(120)
    f = Fleet(end - 1200)
    by_gateways(f, end, 1, ("shop", "mesh", "db"), given_up=600)
    by_gateways(f, end, 2, ("web", "mesh", "search" if CONTROL else "db"))
    return blames_another(c, f, end)


def two_meshes(c):
    """The same. Trigger: edge also reaches db by another gateway."""
    end = past(120)
    f = Fleet(end - 1200)
    by_gateways(f, end, 1, ("shop", "mesh", "db"), given_up=600)
    by_gateways(f, end, 2, ("web", "mesh", "search"))
    by_gateways(f, end, 3, ("crm", "mesh2", "mail" if CONTROL else "db"))
    return blames_another(c, f, end)


def proxy_front(c):
    """edge gives up on one of a front's two ports. Trigger: it is a proxy."""
    end = past(120)
    f, role = Fleet(end - 1200), "gateway" if CONTROL else "proxy"
    by_front(f, end, 1, ("shop", "db"), role, given_up=600)
    by_front(f, end, 2, ("web", "search"), role)
    return blames_another(c, f, end)


def quiet_port(c):
    """A port that is called each 10 s, beside a busy one, has been refused for 3 minutes. Trigger: the range is an hour."""
    end = past(120)
    f = Fleet(end - 3600)
    by_gateways(f, end, 1, ("shop", "mesh", "db"), period=10, refused=180)
    by_gateways(f, end, 2, ("web", "mesh", "search"), period=0.2)
    c.replay(f, end)
    return not c.ask("edges", end - (300 if CONTROL else 3600), end, callee="db")["total_ongoing"] and "the outage has no ongoing row"


def scraper_front(c):
    """A proxy with a route is scraped. Trigger: the route names db's front."""
    end = past(120)
    f = Fleet(end - 600)
    by_front(f, end, 1, ("shop", "db"), "proxy", fronted=not CONTROL)
    for t in every(15, f.start, end):
        f.call(t, "scraper", "edge", 9100)
    c.replay(f, end)
    return any(d["service"] == "scraper" for d in c.ask("blast", end - 300, end, service="db")["confirmed"]) and "db's radius confirms the scraper"


def own_caller(c):
    """shop calls db through a gateway. Trigger: the route names db's front."""
    end = past(120)
    f = Fleet(end - 600)
    by_front(f, end, 1, ("shop", "db"), "gateway", fronted=not CONTROL)
    c.replay(f, end)
    return "relays to shop" in c.show("callees", "shop", start=end - 300, end=end)[1] and "shop is listed as its own possible caller"


choose([twin_port, two_meshes, proxy_front, quiet_port, scraper_front, own_caller])
