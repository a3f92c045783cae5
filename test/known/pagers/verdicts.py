"""Who is paged for an outage, and whom it has hurt. The argument names the story, and CONTROL=1 leaves the trigger out of one that has any."""

from rig import CONTROL, Fleet, acquire, choose, codes, every, past, release, stamp

END = past(120)
DIED = END - 600


def told(c, pages, warns=(), or_root=None):
    """Returns what is wrong, given each service that should page, with its victims, those whose answers should warn, and the other suspects."""
    outages = [o for o in c.ask("outages", END - 300, END)["outages"] if "until" not in o]
    print(*outages, sep="\n")
    got = {o["service"]: sorted({v["caller"] for v in o["victims"] if not v.get("relay")}) for o in outages if o["pages"]}
    wrong = [f"the pages are {got}, and should be {pages}"] * (got != pages)
    wrong += [f"the page should name {or_root}" for o in outages if o["pages"] and or_root and o.get("or_root") != or_root]
    for service in warns:
        c.show("callers", service, start=END - 300, end=END)
        a = c.ask("edges", END - 300, END, callee=service)
        if not a["total_ongoing"] and not {"not_relayed", "target_unknown"} & set(codes(a)):
            wrong.append(f"{service} has no failing row and no warning")
    return wrong


def stream(f, caller, callee, port=80, *, period=1, start=None, end=END, fails=None):
    for t in every(period, start or f.start, end):
        f.call(t, caller, callee, port, fails is not None and t >= fails)


def dead_behind(role, *, released=True, died=DIED):
    """web calls db through box. Then box stops trying, and web goes on."""
    f = Fleet(died - 600)
    f.add("box", role)
    if released:
        f.events.append(release(died, f.add("db"), "db-0"))
    if role == "gateway":
        f.route("box", 80, "db")
    stream(f, "box", "db", end=died)
    stream(f, "web", "box")
    return f


def probe_stops_too(c):
    """Another machine's probe ends 20 s after the relays."""
    c.text("/v1/flows", {"source": "other", "run": "r", "complete_before": stamp(DIED + 20), "last": True})
    c.replay(dead_behind("gateway"), END)
    return told(c, {"db": ["web"]})


def proxy_only_looks_up(c):
    f = dead_behind("proxy")
    stream(f, "box", "dns", 53, period=30)
    c.replay(f, END)
    return told(c, {"db": ["web"]})


def proxy_calls_another(c):
    """The proxy's last flows go to a new service, which is an error tracker or its next backend. Nothing shows which."""
    f = dead_behind("proxy")
    stream(f, "box", "dns", 53, period=30)
    stream(f, "box", "other", period=10, start=DIED, end=DIED + 20)
    stream(f, "job", "db", end=DIED)
    c.replay(f, END)
    return told(c, {}, ["db"])


def proxy_moves(c):
    """A proxy moves to a new backend by one lasting connection. CONTROL: the old one keeps its address."""
    f = dead_behind("proxy", released=not CONTROL)
    f.call(DIED, "box", "other")
    c.replay(f, END)
    return told(c, {}, ["db"])


def proxy_behind_unrouted_gateway(c):
    f = dead_behind("proxy")
    f.add("gw", "gateway")
    stream(f, "gw", "box")
    c.replay(f, END)
    return told(c, {"db": ["gw", "web"]})


def leaver(died, patience, released):
    f = dead_behind("gateway", released=released, died=died)
    stream(f, "box", "dns", 53)
    stream(f, "batch", "box", period=0.25, end=died + patience)
    stream(f, "box", "db", period=0.25, end=died)
    return f


def caller_leaves_at_once(c):
    c.replay(leaver(DIED, 10, True), END)
    return told(c, {"db": ["batch", "web"]})


def caller_leaves_a_ready_backend(c):
    """The caller that stays may be a health check, which the gateway answers itself."""
    c.replay(leaver(DIED, 0, False), END)
    return told(c, {}, ["db"])


def leaver_in_coarse_history(c):
    c.replay(leaver(END - 3 * 3600, 60, True), END)
    c.command("settings", "set", "fine-retention", "1h", "--yes")
    c.wait("final_before", END)
    return told(c, {"db": ["batch", "web"]})


def plain_twin(c):
    """A gateway gives up on shop's port of db, and goes on reaching another."""
    f = Fleet(END - 1200)
    f.add("edge", "gateway")
    for port, caller, until in (1, "shop", DIED), (2, "web", END):
        f.route("edge", port, "db", port)
        stream(f, caller, "edge", port)
        stream(f, "edge", "db", port, end=until)
    c.replay(f, END)
    return told(c, {"db": ["shop"]})


def first_lookup(c):
    """A proxy fails at its backend's released address, and then makes its first lookup."""
    f = dead_behind("proxy")
    stream(f, "box", "db", start=DIED, fails=DIED)
    f.call(DIED + 60, "box", "dns", 53)
    c.replay(f, END)
    return told(c, {"db": ["web"]})


def quiet_at_pool(c):
    """A proxy refuses a sixth of a quiet caller's calls, and has no relay in one window of nine."""
    f = Fleet(END - 1800)
    f.add("box", "proxy")
    for t in every(5, f.start, END):
        f.call(t, "job", "box", failed=t >= DIED and t % 30 == 0)
        if (END - t // 10 * 10) % 90:
            f.call(t, "box", "db")
    c.replay(f, END)
    return told(c, {"box": ["job"]}, ["db"])


def checks_get_through(c):
    """A proxy refuses web, while its health checks and lookups get through."""
    f = Fleet(END - 1500)
    f.add("box", "proxy")
    stream(f, "web", "box", fails=DIED)
    stream(f, "box", "db")
    stream(f, "box", "dns", 53, period=30)
    c.replay(f, END)
    c.show("blast", "db", end=END)
    confirmed = [d["service"] for d in c.ask("blast", END - 300, END, service="db")["confirmed"]]
    return told(c, {"box": ["web"]}, ["db"]) + ["web is not confirmed in db's radius"] * ("web" not in confirmed)


def front_with_no_role(c):
    """A front that lacks the role rejects a third of web's calls for db, beside more for search that get through."""
    f = Fleet(END - 1500)
    f.route("svc", 1, "db")
    f.route("svc", 2, "search")
    stream(f, "web", "search", period=0.1)
    for t in every(1, f.start, END):
        rejected = t >= DIED and t % 3 == 0
        f.call(t, "web", "svc" if rejected else "db", 1, rejected)
    c.replay(f, END)
    return told(c, {"db": ["web"]})


def busy_pools(c):
    """A gateway gives up on db, which was called each 30 s, beside 70 pools that reconnect in bursts."""
    f = Fleet(END - 2400)
    f.add("gw", "gateway")
    f.route("gw", 443, "db")
    stream(f, "web", "gw", 443, period=30)
    stream(f, "gw", "db", period=30, end=END - 1500)
    for i in range(70):
        f.route("gw", 1 + i, f"pool-{i}")
        stream(f, "web", "gw", 1 + i, period=10)
        for n in range(20):
            f.call(END - 100 - 10 * i - 400 * (n % 2), "gw", f"pool-{i}")
    c.replay(f, END)
    return told(c, {"db": ["web"]}) + ["the list of all edges lacks the outage"] * (not c.ask("edges", END - 300, END).get("unrelayed"))


def ghost_is_withdrawn(c):
    """A new tenant of db's address refuses web's calls for it, and its lease is late."""
    f, moved = Fleet(END - 600), END - 40
    stream(f, "web", "db", fails=moved)
    c.replay(f, END, moved - 20)
    wrong = [f"{o['id']} is {o['state']}" for o in c.ask("outages", END - 300, END)["outages"] if o["state"] != "provisional"]
    f.events.append(acquire(moved, f.ips["db"], "cache-0", "cache"))
    c.replay(f, END)
    return wrong + told(c, {}) + ["db keeps its outage"] * bool(c.ask("outages", END - 300, END, service="db")["outages"])


def ghost_pages(c):
    """The same, before that lease has come. CONTROL: it has."""
    f, moved = Fleet(END - 600), END - 40
    stream(f, "web", "db", fails=moved)
    if CONTROL:
        f.events.append(acquire(moved, f.ips["db"], "cache-0", "cache"))
    c.replay(f, END, moved - 20)
    return told(c, {})


def front_before_box(c):
    """A gateway's front rejects web's calls for db. CONTROL: the gateway does."""
    f = Fleet(END - 1200)
    f.add("vip", "front")
    f.add("gw", "gateway")
    f.route("vip", 80, "gw", 80)
    f.route("gw", 80, "db")
    stream(f, "web", "gw", end=DIED)
    stream(f, "gw", "db", end=DIED)
    stream(f, "web", "gw" if CONTROL else "vip", start=DIED, fails=DIED)
    c.replay(f, END)
    return told(c, {"gw": ["web"]}, ["db"])


def front_before_boxes(c):
    """The same front leads to two gateways."""
    f = Fleet(END - 1200)
    f.add("vip", "front")
    for box in "gw", "gw2":
        f.add(box, "gateway")
        f.route("vip", 80, box, 80)
        f.route(box, 80, "db")
        stream(f, "web", box, end=DIED)
        stream(f, box, "db", end=DIED)
    stream(f, "web", "vip", start=DIED, fails=DIED)
    c.replay(f, END)
    failed = [o["failed"] for o in c.ask("outages", END - 300, END, service="db")["outages"]]
    return told(c, {"gw": ["web"], "gw2": ["web"]}, ["db"]) + [f"db's outages have {failed} failed calls"] * (failed != [END - DIED])


def stale_address(c):
    """db has had a new address for 100 minutes, and web still dials the old one. CONTROL: it also gets through at the new."""
    f, moved = Fleet(END - 6600), END - 6000
    f.events += [release(moved, f.add("db"), "db-0"), acquire(moved, "10.2.0.1", "db-1", "db")]
    stream(f, "web", "db", fails=moved)
    stream(f, "job", "db", end=moved)
    for caller in ["job", "web"][: 1 + CONTROL]:
        stream(f, caller, "10.2.0.1", start=moved)
    c.replay(f, END)
    outages = c.ask("outages", END - 300, END, service="db")["outages"]
    got = [(o["since"][:19], o["pages"], o["failed"], [v["caller"] for v in o["victims"]]) for o in outages]
    return [f"db has {got}"] * (got != [(stamp(moved)[:19], True, END - moved, ["web"])] * (not CONTROL))


def limited_bot(c, named=False):
    """A bot turns greedy. A gateway turns its surplus away with 503s, and serves web. CONTROL: it turns web away too."""
    f = Fleet(END - 1200)
    f.add("box", "gateway")
    stream(f, "box", "db")
    requests = []
    for caller in "web", "bot":
        stream(f, caller, "box")
        ends = {"src": f.ips[caller] + ":40000", "dst": f.ips["box"] + ":80", **({"upstream": "pool"} if named else {})}
        for t in every(1, f.start, END):
            if caller == "bot" and t < DIED and t % 5:
                continue
            limited = t >= DIED and t % 5 and (CONTROL or caller == "bot")
            requests.append({"time": stamp(t), **ends, **({"status": 503} if limited else {"status": 200, "backend": f.ips["db"] + ":80"})})
    log(c, f, requests)
    excuses = [o.get("excuse") for o in c.ask("outages", END - 300, END)["outages"]]
    return told(c, {"db" if named else "box": ["bot", "web"]} if CONTROL else {}) + [f"the excuses are {excuses}"] * (
        excuses != [None if CONTROL else "turned_away"]
    )


def limited_bot_of_upstream(c):
    """Its lines name the upstream, as those of ingress-nginx do."""
    return limited_bot(c, named=True)


def given_up_chain(c):
    """The outer of two gateways gives up on db's port of the inner, and goes on reaching that of search."""
    f = Fleet(END - 1200)
    f.add("outer", "gateway")
    f.add("inner", "gateway")
    for port, caller, backend, until in (1, "web", "db", DIED), (2, "shop", "search", END):
        f.route("outer", port, "inner", port)
        f.route("inner", port, backend)
        stream(f, caller, "outer", port)
        stream(f, "outer", "inner", port, end=until)
        stream(f, "inner", backend, end=until)
    c.replay(f, END)
    return told(c, {"inner": ["web"]}, ["db"])


def one_refusal_long_ago(c):
    """web's direct calls fail. Minutes earlier, a proxy with two backends refused one of its calls."""
    f = Fleet(END - 1200)
    f.add("box", "proxy")
    for t, backend, refused in (f.start + 10, "other", False), (DIED - 100, "db", True):
        f.call(t, "web", "box", failed=refused)
        f.call(t, "box", backend)
    stream(f, "web", "db", fails=DIED)
    c.replay(f, END)
    rows = c.ask("edges", END - 300, END, callee="db")["failing"]
    return told(c, {"db": ["web"]}) + [f"{row} is blamed on the proxy" for row in rows if row.get("via") or row.get("uncertain")]


def log(c, f, requests):
    """Replays a fleet with an access log."""
    c.text("/v1/flows", {"source": "log", "run": "r", "seq": 1, "watching_since": stamp(f.start), "complete_before": stamp(f.start), "requests": requests})
    c.send(f, END)
    c.text("/v1/flows", {"source": "log", "run": "r", "seq": 2, "complete_before": stamp(END)})
    c.wait("final_before", END)


def no_backend(c):
    """For 75 minutes a gateway with no route has had no backend for web's requests."""
    f, died = Fleet(END - 5400), END - 4500
    f.add("box", "gateway")
    f.events.append(release(died, f.add("db"), "db-0"))
    stream(f, "web", "box")
    stream(f, "box", "db", end=died)
    ends = {"src": f.ips["web"] + ":40000", "dst": f.ips["box"] + ":80", "upstream": "pool"}
    served = {"status": 200, "backend": f.ips["db"] + ":80"}
    log(c, f, [{"time": stamp(t), **ends, **(served if t < died else {"status": 503})} for t in every(1, f.start, END)])
    return told(c, {"db": ["web"]}) + ["the answer says that no log shows these calls"] * c.ask("edges", END - 300, END, callee="db")["connections_only"]


def errors_beyond(c, role, logger):
    """db answers with errors behind a middlebox that has no log. Only web's sidecar, or an ingress before that middlebox, logs them."""
    f = Fleet(END - 1200)
    f.add("box", role)
    f.route("box", 80, "db")
    if logger == "ingress":
        f.add("ingress", "gateway")
        f.route("ingress", 80, "box")
        stream(f, "ingress", "box")
    stream(f, "web", logger or "box")
    stream(f, "box", "db")
    ends = {"src": f.ips["web"] + ":40000", "dst": f.ips[logger or "box"] + ":80", **({"backend": f.ips["box"] + ":80"} if logger else {})}
    log(c, f, [{"time": stamp(t), "status": 500 if t >= DIED else 200, **ends} for t in every(1, f.start, END)])
    c.show("callers", "db", end=END)
    return told(c, {"db": ["web"]}, or_root=["box"]) if logger else told(c, {"box": ["web"]}, ["db"], or_root=["db"])


def sidecar_errors(c):
    """CONTROL: an ingress logs them."""
    return errors_beyond(c, "proxy", "ingress" if CONTROL else None)


def gateway_errors(c):
    return errors_beyond(c, "gateway", "ingress")


def scraper_stays(c):
    """A proxy's callers leave, at different times, and a scraper goes on reading its metrics. CONTROL: it has a route."""
    f = Fleet(END - 1800)
    f.add("box", "proxy")
    if CONTROL:
        f.route("box", 80, "db")
    for caller, until in ("web", DIED - 200), ("job", DIED):
        stream(f, caller, "box", end=until)
        stream(f, "box", "db", end=until)
    stream(f, "scraper", "box", 9100, period=5)
    c.replay(f, END)
    return told(c, {})


choose(
    [
        probe_stops_too,
        proxy_only_looks_up,
        proxy_calls_another,
        proxy_moves,
        proxy_behind_unrouted_gateway,
        caller_leaves_at_once,
        caller_leaves_a_ready_backend,
        leaver_in_coarse_history,
        plain_twin,
        first_lookup,
        quiet_at_pool,
        checks_get_through,
        front_with_no_role,
        busy_pools,
        ghost_is_withdrawn,
        ghost_pages,
        front_before_box,
        front_before_boxes,
        stale_address,
        limited_bot,
        limited_bot_of_upstream,
        given_up_chain,
        scraper_stays,
        one_refusal_long_ago,
        no_backend,
        sidecar_errors,
        gateway_errors,
    ]
)
