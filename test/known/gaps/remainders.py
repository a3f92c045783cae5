"""What the fixes to listings and restores leave open. The argument names the story, and CONTROL=1 leaves its trigger out."""

from typing import Any

from program import *

CART, OFFICE = acquire(IP, "cart", 10), acquire("10.0.0.0/24", "office")


def say(c: Cluster, events: list[Any], t: float | None = None, **more: Any) -> Any:
    return c.post("/v1/leases", {"source": "scheduler", "run": "r", "events": events, **({"complete_before": at(t)} if t else {}), **more})


def claims(c: Cluster, source: str, t: float, *listed: Any, **more: Any) -> Any:
    return c.post("/v1/leases", {"source": source, "open": True, "run": str(t), "claims": listed, "complete_before": at(t), **more})


def claim(address: str, service: str, start: float, end: float | None = None, **more: Any) -> Any:
    sure = {"from": at(start), **({"until": at(end)} if end else {})}
    return {"address": address, "workload": service, "service": service, "since": at(start), "sure": sure, **more}


def owner(c: Cluster, t: float) -> str:
    return c.ask(0, "/v1/whois", address=IP, at=BASE + t)["service"]


def office(port: int = PORT, *flags: str) -> Cluster:
    c = Cluster(flags=["--outage-pause", "1s", "--await-leases", "scheduler", *flags], port=port).up()
    other(c, [OFFICE], 400)
    return c


def replace_cluster(scope: str, *flags: str) -> Cluster:
    """The program restarts between a lost cluster and an empty one. In the control it goes on."""
    old, p = office(), Program(scope=scope)
    p.step([CART, release(IP, "cart", 150)], [], 200)
    for n in old.running():
        old.stop(n)
    if not CONTROL:
        p.kill()
        p = Program(scope=scope)
    c = office(PORT + 10, *flags)
    p.step([], [], 400)
    return c


def restarted_elsewhere() -> str:
    """shifts-1, with a scope."""
    return "the range has the lost tenant's time" if owner(replace_cluster("10.0.0.0/28"), 100) == "office" else ""


def restarted_unscoped() -> str:
    """shifts-1, with no scope, at a cluster that is told what it is."""
    return "the range has the lost tenant's time" if owner(replace_cluster("", "--replacing"), 100) == "office" else ""


def replaced_unmarked() -> str:
    """shifts-1, with no scope and no --replacing."""
    return "the range has the lost tenant's time" if owner(replace_cluster(""), 100) == "office" else ""


def restarted_in_range() -> str:
    """shifts-1, with a scope that is the range's own prefix."""
    return "the range has the lost tenant's time" if owner(replace_cluster("10.0.0.0/24"), 100) == "office" else ""


def reserved_over_range() -> str:
    """reserves-1: a program's scope is another source's range for a while. In the control it is a part of that."""
    c, p = office(), Program()
    other(c, [acquire("0.0.0.0/0", "internet")], 400, "default")
    p.step([], [], 100)
    p.scope("10.0.0.0/25" if CONTROL else "10.0.0.0/24")
    p.step([], [], 200)
    p.scope("10.0.0.0/30")
    p.step([], [], 400)
    return "a range that was never released has lost its addresses to a wider one" if owner(c, 300) == "internet" else ""


def reserved_for_ever() -> str:
    """reserves-2: a program with Resumes restarts with a narrower scope. In the control it narrows that as it runs."""
    c, p = office(), Program(resumes=True, scope="10.0.0.0/25")
    p.step([], [], 200)
    if not CONTROL:
        p.kill()
        p = Program(resumes=True)
    p.scope("10.0.0.0/30")
    p.step([], [], 400)
    return "" if owner(c, 300) == "office" else "a prefix that has left the scope is still leased to nobody"


def ousted_unmarked() -> str:
    """ousted-1: a program restarts beside another source's claim that yields for good. In the control it has Resumes."""
    c, p = office(), Program()
    claims(c, "machines", 100, claim(IP, "billing", 0, yields="for_good"))
    p.step([], [], 100)
    p.kill()
    Program(resumes=CONTROL).step([], [], 400)
    a = c.ask(0, "/v1/whois", address=IP, at=time.time() // 10 * 10 + 15)
    return "" if a["service"] == "billing" or "leases_unwatched" in codes(a) else "a claim has no owner after the gap, and no notice says why"


def delayed_past_fence() -> str:
    """fence-1: a copy of an acquire comes once the restore has settled. In the control it has the old cluster_id."""
    old = Cluster().up()
    former = say(old, [], 100)["cluster_id"]
    archive, cart = backup(old), acquire(IP, "cart", time.time() - BASE)
    say(old, [cart, release(IP, "cart", time.time() - BASE)])
    c = restore(old, archive)
    first = say(c, [])

    def beat() -> Any:
        due = say(c, [], cluster_id=first["cluster_id"])["restored_at"]
        return say(c, [], time.time() - BASE, cluster_id=first["cluster_id"], listed=due)

    wait("the restore to settle", lambda: beat().get("settled_before", "") > iso(secs(first["restored_at"]) + 10), 120, 1)
    say(c, [cart], **({"cluster_id": former} if CONTROL else {}))
    beat(), beat()
    return "a tenant whose release was lost is back for good" if owner(c, time.time() - BASE) == "cart" else ""


def delayed_unlisted() -> str:
    """backup-5: a sender that began after the backup has a copy of an acquire delayed. In the control it repeats cluster_id."""
    old = Cluster().up()
    other(old, [], 100)
    archive = backup(old)
    named = {"cluster_id": say(old, [], 100)["cluster_id"]} if CONTROL else {}
    cart = acquire(IP, "cart", 150)
    say(old, [cart, release(IP, "cart", 160)], 200, **named)
    c = restore(old, archive)
    if (answer := say(c, [cart], **named)).get("must_list"):
        say(c, [], 400, listed=answer["restored_at"], cluster_id=answer["cluster_id"])
    return "a tenant whose release was lost is back" if owner(c, 300) == "cart" else ""


def borrowed_line() -> str:
    """shifts-2: the lost tenant was a line of another file. In the control that source hands out its addresses."""
    old, line = Cluster(flags=["--await-leases", "a,b"]).up(), claim(IP, "spare", 0, yields="meanwhile")
    own = claim("10.0.0.1", "db", 0, yields="never" if CONTROL else "meanwhile")
    claims(old, "a", 100, line), claims(old, "b", 100, own)
    archive = backup(old)
    claims(old, "b", 300, own, claim(IP, "cart", 150, 250, yields="meanwhile"))
    c = restore(old, archive)
    claims(c, "a", 400, line), claims(c, "b", 400, own)
    return "one file's line has the time of another's" if owner(c, 200) == "spare" else ""


def overruled() -> str:
    """k-24: both fleets hold the address at 30 s. The control has until_released."""
    c = office()
    other(c, [acquire(IP, "job", 20), release(IP, "job", 40)], 400)
    say(c, [dict(CART, until_released=CONTROL), release(IP, "cart", 60)], 400)
    return "the later fleet has the address that both held" if owner(c, 30) == "job" else ""


def unsent() -> str:
    """listings-1: a tenant comes and goes at 300 s, while the program is down. In the control it has another lease in that range."""
    c, p, held = office(), Program(), [acquire("10.0.0.1" if CONTROL else "10.1.0.1", "db")]
    p.step(held, held, 200)
    p.kill()
    Program().step(held, held, 400)
    return "the range has time that the program did not watch" if owner(c, 300) == "office" else ""


def retired_stale() -> str:
    """listings-2: the source is retired before it has listed at a restored cluster. The control has until_released."""
    old, p, held = Cluster().up(), Program(), [dict(CART, until_released=CONTROL)]
    p.step(held, held, 200)
    c = restore(old, backup(old))
    retire(c)
    p.step([], held, 400)
    p.step([], held, time.time() - BASE)  # The backup is from now, and a lease may have ended before that.
    return "" if owner(c, time.time() - BASE + 5) == "cart" else "a lease that was listed has no owner"


def succeeded() -> str:
    """relists-3: only a later acquire ends the lease. The control has Resumes."""
    c, p, later = office(), Program(), [acquire(IP, "job", 300)]
    p.step([CART], [CART], 200)
    p.kill()
    Program(resumes=CONTROL).step(later, later, 400)
    return "" if owner(c, 250) == "cart" else "a lease that held until the next has no owner"


def replayed() -> str:
    """tapes-4: a lease of the backup is left out of the listing, and replayed after it. The control lists it."""
    old, lease = Cluster().up(), [CART, release(IP, "cart", 300)]
    say(old, [CART], 200)
    c = restore(old, backup(old))
    say(c, lease * CONTROL, 200, listed=say(c, [])["restored_at"])
    say(c, lease, 400)
    return "" if owner(c, 250) == "cart" else "a lease that was replayed has no owner"


def lost_range() -> str:
    """restore-range: the lost time is taken only from the source's scope. The control promises a replay."""
    old, scope = office(), ["10.0.0.128/25"]
    say(old, [], 200, scope=scope)
    c = restore(old, backup(old))
    say(c, [], 200 if CONTROL else 400, listed=say(c, [])["restored_at"], scope=scope)
    if (c.ask(0, "/v1/whois", address="10.0.0.129", at=BASE + 300)["service"] == "office") != CONTROL:
        return "a range has time in which a tenant may be lost"
    return "" if owner(c, 300) == "office" else "a range has no owner where no tenant can have been lost"


def contested() -> str:
    """vouch-2: an import has promised a lease that a live source renews in unsettled time. The control renews it earlier."""
    old, renewal = Cluster().up(), acquire(IP, "cart", 50 if CONTROL else 250)
    old.post("/v1/leases", {"source": "file", "events_only": True, "events": [dict(CART, until_released=True)]})
    say(old, [renewal], 200)
    c = restore(old, backup(old))
    say(c, [renewal], 400, listed=say(c, [])["restored_at"])
    return "" if owner(c, 300) == "cart" else "a lease that was listed has no owner"


def list_first() -> str:
    """heirs-3: a running program's first call at the empty cluster is List. In the control it is Send."""
    old, p = office(), Program()
    p.step([CART, release(IP, "cart", 150)], [], 200)
    for n in old.running():
        old.stop(n)
    c = office(PORT + 10)
    if not CONTROL:
        p.do("list", [], 390)
    p.step([], [], 400)
    return "the range has the lost tenant's time" if owner(c, 100) == "office" else ""


def behind_lost_tenant(backed_up: Any, listed: Any, t: float = 200) -> str:
    old, db = Cluster(flags=["--await-leases", "a,b"]).up(), claim("10.0.0.1", "db", 0)
    claims(old, "a", 100, backed_up), claims(old, "b", 100, db)
    archive = backup(old)
    claims(old, "b", 300, db, claim(IP, "cart", 150, 250))
    c = restore(old, archive)
    claims(c, "a", 400, listed), claims(c, "b", 400, db, forgotten={"from": at(100), "until": at(300)})
    return "another source's claim has an address that a lost tenant had taken" if owner(c, t) == "spare" else ""


def ended_line() -> str:
    """heirs-2: the line ends after the lost time, and its source lists first. In the control it does not end."""
    return behind_lost_tenant(*(claim(IP, "spare", 0, end, yields="meanwhile") for end in (None, None if CONTROL else 350)))


def for_good() -> str:
    """heirs-6: the lost tenant had ended the claim for good. In the control that yields meanwhile."""
    return behind_lost_tenant(*[claim(IP, "spare", 0, yields="meanwhile" if CONTROL else "for_good")] * 2)


def relisted_acquire() -> str:
    """heirs-6: another source's lost tenant had ended a plain lease. In the control its own source knows of that."""
    old, spare, db = Cluster(flags=["--await-leases", "scheduler,b"]).up(), acquire(IP, "spare"), claim("10.0.0.1", "db", 0)
    say(old, [spare], 100), claims(old, "b", 100, db)
    archive = backup(old)
    claims(old, "b", 300, db, claim(IP, "cart", 150, 250))
    c = restore(old, archive)
    say(c, [spare] * (not CONTROL), 400, listed=say(c, [])["restored_at"])
    claims(c, "b", 400, db, forgotten={"from": at(100), "until": at(300)})
    return "a lease has an address that a lost tenant had taken" if owner(c, 200) == "spare" else ""


def route_again() -> str:
    """backup-6: a deploy step that ends each time sends its route again after a restore. In the control it repeats cluster_id."""
    old, held = Cluster().up(), [acquire(IP, "cart"), acquire("10.0.0.2", "edge", role="gateway")]
    route = {"source": "deploy", "last": True, "events": [{"kind": "route", "time": at(0), "service": "edge", "port": 443, "backend": "checkout"}]}
    say(old, held, 0), old.post("/v1/leases", route), say(old, [], 100)
    c = restore(old, backup(old))
    told = say(c, [])
    say(c, held, 100, listed=told["restored_at"], cluster_id=told["cluster_id"])
    c.post("/v1/leases", dict(route, cluster_id=told["cluster_id"]) if CONTROL else route)
    c.post("/v1/flows", {"source": "probe", "run": "r", "seq": 1, "flows": [flow(300, IP, "10.0.0.2", 443)]})
    say(c, [], 400, cluster_id=told["cluster_id"])
    edges = wait("a settled edge", lambda: [e for e in view(c, "edges", 300, 310)["edges"] if e["confirmed"]])
    return "" if edges[0]["callee"] == "checkout" else "a route that was acknowledged again leads nowhere"


def closed() -> str:
    """heirs-5: the program closes its source as it restarts. In the control it is killed."""
    c, p = office(), Program()
    other(c, [], 100, "slow")
    p.step([DB], [DB], 200)
    if not CONTROL:
        p.do("close")
    p.kill()
    Program().step([], [DB], 400)
    return "the range has time that the program did not watch" if owner(c, 300) == "office" else ""


def dead_run() -> str:
    """relists-5: two copies of a dead run's request come on both sides of its successor's end. The control's clocks are 1 s apart."""
    c, sent = Cluster().up(), time.time() - 60

    def delayed(t: float, clock: float) -> None:
        call(c.port(0), "/v1/leases", {"source": "scheduler", "run": "dead", "events": [], "complete_before": at(t), "clock": iso(clock)})

    say(c, [], 200)
    delayed(100, sent)
    say(c, [], 200, last=True, clock=iso(time.time()))
    time.sleep(4)
    delayed(100, sent + CONTROL)
    state = next(s["state"] for s in c.ask(0, "/v1/sources")["sources"] if s["name"] == "scheduler")
    return "" if state == "ended" else "a source that has ended is " + state


run(globals()[sys.argv[1].replace("-", "_")])
