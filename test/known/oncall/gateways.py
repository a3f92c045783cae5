#!/usr/bin/env python3
"""Outages behind gateways and proxies. Give a story's name. CONTROL=1 leaves its trigger out."""

import time

from rig import CONTROL, Fleet, choose, codes, every, need, past


def two_tiers(c, busy, dead=True):
    """lb forwards two ports to ingress: one for web's calls to checkout, and one for tv's to search.

    For 400 s, ingress has refused lb on checkout's port. The other port has `busy` calls a second, and none fails.
    """
    now = int(time.time())
    f = Fleet(now - 1500)
    for gateway in ("lb", "ingress"):
        f.add(gateway, "gateway")
    for port, backend in ((8001, "checkout"), (8002, "search")):
        f.route("lb", port, "ingress", port)
        f.route("ingress", port, backend)
    for t in every(1, f.start, now):
        for caller, port, backend in [("web", 8001, "checkout")] + busy * [("tv", 8002, "search")]:
            refused = dead and port == 8001 and t >= now - 400
            f.call(t, caller, "lb", port)
            f.call(t, "lb", "ingress", port, refused)
            if not refused:
                f.call(t, "ingress", backend)
    c.replay(f, now)
    c.show("hops", "--callee", "ingress")


def alerting(c, callee, name="leasemap_edge_failing_ratio"):
    found = [labels for series, labels, _ in c.gauges(callee) if series == name]
    print(name, found)
    return found


def busy_port_hides_outage(c):
    """Every call for checkout is refused between two gateways, whose other port is busy. CONTROL: that one is idle."""
    two_tiers(c, 0 if CONTROL else 25)
    c.show("callers", "checkout")
    a = c.ask("edges", callee="checkout")
    return not (a["failing"] or codes(a) or alerting(c, "checkout")) and "no call has reached checkout for 400 s, and it has no failing row, warning or alert"


def other_port_pages(c):
    """The same outage raises an alert for search, all of whose calls get through. CONTROL: there is no outage."""
    two_tiers(c, 3, not CONTROL)
    c.show("callers", "search")
    c.show("blast", "lb")
    hit = any(d["service"] == "tv" and d.get("trouble") for d in c.ask("blast", service="lb")["confirmed"])
    return ["search has the series of a critical alert"] * bool(alerting(c, "search")) + ["tv is shown as hit"] * hit


def shared_proxy_pages_stranger(c):
    """A proxy takes web to orders-db, and tv to catalog-db. It has refused both for 400 s. CONTROL: for 200 s."""
    now = int(time.time())
    f, died = Fleet(now - 1500), now - (200 if CONTROL else 400)
    f.add("pool", "proxy")
    for t in every(1, f.start, now):
        for caller, port, backend in (("web", 5432, "orders-db"), ("tv", 5433, "catalog-db")):
            f.call(t, caller, "pool", port, t >= died)
            if t < died:
                f.call(t, "pool", backend)
    c.replay(f, now)
    c.show("callers", "orders-db")
    need(not c.ask("edges", f.start, caller="tv", callee="orders-db")["edges"], "tv has never had an edge to orders-db")
    return any(x["caller"] == "tv" for x in alerting(c, "orders-db")) and "tv never called orders-db, and has its series of a critical alert"


def hit_or_spared(c):
    """Ten callers reach checkout through gw, and 80% of its relays fail. Nothing is tried again. CONTROL: all of them fail."""
    end = past()
    f = Fleet(end - 1200)
    f.add("gw", "gateway")
    f.route("gw", 8443, "checkout")
    for t in every(1, f.start, end):
        for i in range(10):
            f.call(t, f"app-{i}", "gw", 8443)
            f.call(t, "gw", "checkout", failed=t >= end - 200 and (CONTROL or (i + int(t)) % 5 > 0))
    c.replay(f, end)
    c.show("callers", "checkout", "--limit", "2", end=end)
    c.show("callees", "app-0", end=end)
    views = {
        "callers checkout": c.ask("edges", end=end, callee="checkout"),
        "callees app-0": c.ask("edges", end=end, caller="app-0"),
        "explain": c.ask("explain", end=end, caller="app-0", callee="checkout"),
    }
    spared = {view: [bool(row.get("spared")) for row in a["failing"]] for view, a in views.items()}
    need(all(spared.values()), "each view has the failing relay")
    return any(True in rows for rows in spared.values()) and f"only a fifth of the relays get through, and `spared` is {spared}"


def gateway_has_no_changes(c):
    """gw called auth 5 times a second, and stopped as the range began. CONTROL: gw is an ordinary service."""
    end = past()
    f = Fleet(end - 1200)
    f.add("gw", "service" if CONTROL else "gateway")
    for t in every(0.2, f.start, end):
        f.call(t, "gw", "search")
        if t < end - 300:
            f.call(t, "gw", "auth")
    c.replay(f, end)
    need("Vanished (1)" in c.show("changes", "auth", end=end)[1], "auth's changes have the pair")
    code, text = c.show("changes", "--caller", "gw", end=end)
    return code == 0 and "No changes in this range" in text and "gw has stopped calling auth, and its own changes are 'No changes in this range'"


def gateway_calls_itself(c):
    """gw is watched, and its backend checkout is down. CONTROL: checkout is watched."""
    now = int(time.time())
    f = Fleet(now - 1200)
    f.add("gw", "gateway")
    f.route("gw", 8443, "checkout")
    for t in every(1, f.start, now):
        f.call(t, "web", "gw", 8443)
        f.call(t, "gw", "checkout", failed=t >= now - 200)
    c.replay(f, now)
    return any(x["caller"] == x["callee"] for x in alerting(c, "checkout" if CONTROL else "gw")) and "the page says that 100% of the flows from gw to gw fail"


def hit_behind_two_gateways(c):
    """web calls checkout through two gateways, and all relays of both fail. CONTROL: it has one."""
    now = int(time.time())
    f, gateways = Fleet(now - 1200), ["gw-east"] if CONTROL else ["gw-east", "gw-west"]
    for gateway in gateways:
        f.add(gateway, "gateway")
        f.route(gateway, 8443, "checkout")
        for t in every(1, f.start, now):
            f.call(t, "web", gateway, 8443)
            f.call(t, gateway, "checkout", failed=t >= now - 400)
    c.replay(f, now)
    seen = []
    for extra, gateway in enumerate(gateways):  # Each in turn has one failure more than the other.
        for _ in range(extra + 1):
            f.call(now, gateway, "checkout", failed=True)
        c.replay(f, now)
        seen.append(sorted(x.get("behind", "") for x in alerting(c, "checkout", "leasemap_edge_hit")))
    need(all(seen), "web is hit")
    return not set(seen[0]) & set(seen[-1]) and f"two scrapes of one outage have web hit only behind {seen[0]} and then only behind {seen[-1]}"


def rejected_callers_unmarked(c):
    """cart's calls to checkout have been rejected at its front for 200 s. CONTROL: checkout itself refuses them."""
    now = int(time.time())
    f = Fleet(now - 1200)
    f.add("gw", "gateway")
    f.add("checkout-svc", "front")
    f.route("checkout-svc", 80, "checkout")
    f.route("gw", 8443, "checkout")
    for t in every(1, f.start, now):
        down = t >= now - 200
        f.call(t, "web", "gw", 8443)
        for caller in ("cart", "gw"):
            f.call(t, caller, "checkout-svc" if down and not CONTROL else "checkout", failed=down)
    c.replay(f, now)
    table = c.show("callers", "checkout")[1].split("Confirmed (")[1].split("\n\n")[0].splitlines()
    need(alerting(c, "checkout"), "cart is failing")
    wrong = [f"{x} has no mark among the confirmed callers" for x in ("web", "cart") if any(row.startswith("  " + x) for row in table)]
    return wrong


def watched_front_is_silent(c):
    """The front checkout is watched. Its backend has refused all of cart's calls for 400 s. CONTROL: the front rejects them."""
    now = int(time.time())
    f = Fleet(now - 1200)
    f.add("checkout", "front")
    f.route("checkout", 80, "checkout-v2")
    for t in every(1, f.start, now):
        down = t >= now - 400
        f.call(t, "cart", "checkout" if down and CONTROL else "checkout-v2", failed=down)
    c.replay(f, now)
    need("counted_elsewhere" in codes(c.ask("edges", callee="checkout")), "a question warns")
    gauges = c.gauges("checkout")
    print(*gauges, sep="\n")
    told = any("failing" in name or "elsewhere" in f"{name}{labels}" or name.endswith(("_up", "_known")) and value == 0 for name, labels, value in gauges)
    return not told and "all calls fail, and the scrape is that of a well-watched service with no callers"


def scraper_is_a_caller(c):
    """A proxy forwards port 5432 to db, and has a route that says so. A scraper reads its metrics on port 9100. CONTROL: it is a gateway."""
    end = past()
    f = Fleet(end - 1200)
    f.add("pool", "gateway" if CONTROL else "proxy")
    f.route("pool", 5432, "db", 5432)
    for t in every(1, f.start, end):
        f.call(t, "web", "pool", 5432)
        f.call(t, "pool", "db", 5432)
    for t in every(15, f.start, end):
        f.call(t, "scraper", "pool", 9100)
        f.call(t, "dashboards", "scraper")
    c.replay(f, end)
    c.show("callers", "db", end=end)
    false = [d["service"] for d in c.ask("blast", end=end, service="db")["confirmed"] if d["service"] != "web"]
    return false and f"db's confirmed blast radius has {false}, which never reached it"


def blast_of_gateway_counts_one_backend(c):
    """web calls three services through gw, 300 times each. gw refuses those for one. CONTROL: all 900 are for one."""
    end = past()
    f = Fleet(end - 1200)
    f.add("gw", "gateway")
    for port, backend in enumerate(("catalog", "search", "checkout"), 8001):
        f.route("gw", port, backend := "checkout" if CONTROL else backend)
        for t in every(1, f.start, end):
            f.call(t, "web", "gw", port, refused := port == 8003 and t >= end - 100)
            if not refused:
                f.call(t, "gw", backend)
    c.replay(f, end)
    c.show("blast", "gw", end=end)
    c.show("export", "--blast", "gw", end=end)
    a, d = c.ask("edges", end=end, callee="gw"), c.ask("blast", end=end, service="gw")["confirmed"][0]
    return (d["flows"], d["failed"]) != (
        a["flows"],
        a["failed"],
    ) and f"web > gw has {a['failed']} of {a['flows']} flows failed, and the radius says {d['failed']} of {d['flows']}"


def export_calls_strays_hit(c):
    """One of gw's ten relays failed, 4 minutes ago. CONTROL: none did."""
    end = past()
    f = Fleet(end - 1200)
    f.add("gw", "gateway")
    f.route("gw", 8443, "checkout")
    for t in every(30, f.start, end):
        f.call(t, "web", "gw", 8443)
        f.call(t, "gw", "checkout", failed=t == end - 240 and not CONTROL)
    c.replay(f, end)
    c.show("callers", "checkout", end=end)
    return (
        ",hit,final," in c.show("export", "--callee", "checkout", end=end)[1]
        and "the export has web as hit, and final, for a failure that is too little to judge"
    )


choose(
    [
        busy_port_hides_outage,
        other_port_pages,
        shared_proxy_pages_stranger,
        hit_or_spared,
        gateway_has_no_changes,
        gateway_calls_itself,
        hit_behind_two_gateways,
        rejected_callers_unmarked,
        watched_front_is_silent,
        scraper_is_a_caller,
        blast_of_gateway_counts_one_backend,
        export_calls_strays_hit,
    ]
)
