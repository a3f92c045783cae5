#!/usr/bin/env python3
"""Live stories, watched by a real Prometheus (on PATH) with the shipped rules of $SRC.

stories.py NAME plays one; CONTROL=1 leaves its trigger out. stories.py survey [NAME...] plays them
with and without triggers in one cluster, and only prints. Times are seconds from the start of the live part.
"""

import os
import sys
import time

from rig import CONTROL, Fleet, codes, every, main, release

os.environ["PATH"] += ":" + os.path.expanduser("~/.cache/leasemap-ci/conda/bin")
STORIES = {}


def story(seconds, outage, *watched):
    def add(fn):
        STORIES[fn.__name__.replace("_", "-")] = fn
        fn.seconds, fn.outage, fn.watched = seconds, outage, watched

    return add


class Stage:
    def __init__(s, f, begin, suffix, trigger):
        s.f, s.begin, s.suffix, s.trigger, s.streams = f, begin, suffix, trigger, []

    def n(s, name):
        return name + s.suffix

    def add(s, name, role="service"):
        return s.f.add(s.n(name), role)

    def route(s, a, port, b, bport=80):
        s.add(b)
        s.f.route(s.n(a), port, s.n(b), bport)

    def crash(s, name, at):
        s.f.events.append(release(s.begin + at, s.add(name), s.n(name) + "-0"))

    def calls(s, period, a, b, port=80, since=-1e5, until=1e5, failed=False, phase=0.5):
        s.streams.append((period, s.add(a), s.add(b), port, s.begin + since, s.begin + until, failed, phase))

    def play(s, t0, t1):
        for period, a, b, port, since, until, failed, phase in s.streams:
            for t in every(period, max(t0, since), min(t1, until), s.begin + phase):
                s.f.call(t, a, b, port, failed)


@story(130, False, "reports")
def health_checks(s):
    """A job's calls through gw ended 10 minutes ago. The kubelet goes on checking gw's own port. Nothing is wrong."""
    s.add("gw", "gateway")
    s.route("gw", 8443, "reports")
    s.calls(1, "job", "gw", 8443, until=-600)
    s.calls(1, "gw", "reports", until=-600)
    if s.trigger:
        s.calls(10, "node:n1", "gw", 8443)


def backoff(s, tries):
    s.add("gw", "gateway")
    s.route("gw", 8443, "checkout")
    s.calls(1, "web", "gw", 8443)
    s.calls(1, "gw", "checkout", until=-720)
    s.calls(1, "gw", "checkout", since=-720, until=-715, failed=True)
    for t in tries if s.trigger else ():
        s.calls(1, "gw", "checkout", since=t - 720, until=t - 719, failed=True)


@story(200, True, "checkout")
def ejection_backoff(s):
    """checkout died 12 minutes ago. gw ejects it for 30 s, then 60 s, 90 s..., and tries once in between."""
    backoff(s, [5 + 15 * i * (i + 1) for i in range(1, 10)])


@story(200, True, "checkout")
def one_retry(s):
    """The same, but gw tries once every 5 minutes."""
    backoff(s, [300, 600, 900])


@story(200, True, "db", "dns")
def scraped_proxy(s):
    """db died 10 minutes ago. Its proxy refuses web and looks db up in DNS. Trigger: the proxy's metrics port is scraped."""
    s.add("pool", "proxy")
    s.calls(0.5, "web", "pool", 5432, until=-600)
    s.calls(0.5, "pool", "db", 5432, until=-600)
    s.calls(0.5, "web", "pool", 5432, since=-600, failed=True)
    s.calls(60, "pool", "dns", 53, since=-600)
    s.calls(1, "other", "dns", 53)
    if s.trigger:
        s.calls(10, "prometheus", "pool", 9127)


@story(200, True, "db")
def half_refused(s):
    """db's proxy has refused half of web's calls for 10 minutes. Trigger: the proxy's metrics port is scraped, with success."""
    s.add("pool", "proxy")
    s.calls(0.5, "web", "pool", 5432)
    s.calls(0.5, "pool", "db", 5432)
    s.calls(0.5, "web", "pool", 5432, since=-600, failed=True)
    if s.trigger:
        s.calls(15, "prometheus", "pool", 9127)


def two_gateways(s):
    s.add("edge", "gateway")
    s.add("mesh", "gateway")
    for port, name in ((1, "search"), (2, "billing"), (3, "mail")):
        s.route("edge", port, "mesh", port)
        s.route("mesh", port, name)


def through(s, period, caller, port, name, down=(1e5, 1e5)):
    s.calls(period, caller, "edge", port)
    for since, until in ((-1e5, down[0]), (down[1], 1e5)):
        s.calls(period, "edge", "mesh", port, since, until)
        s.calls(period, "mesh", name, 80, since, until)
    s.calls(period, "edge", "mesh", port, *down, failed=True)


@story(200, True, "billing")
def quiet_port(s):
    """mesh has refused billing's port, which is called every 20 s, for 15 minutes. Trigger: its other port is busy."""
    two_gateways(s)
    through(s, 20, "shop", 2, "billing", (-900, 1e5))
    if s.trigger:
        through(s, 0.2, "web", 1, "search")


@story(200, True, "billing")
def earlier_port(s):
    """mesh refused billing's port from 4 to 2 minutes ago. Trigger: it refuses mail's now."""
    two_gateways(s)
    through(s, 1, "shop", 2, "billing", (-240, -120))
    through(s, 1, "web", 1, "search")
    through(s, 1, "crm", 3, "mail", (-60, 1e5) if s.trigger else (1e5, 1e5))


@story(200, True, "checkout")
def crash_behind_sidecar(s):
    """checkout's pods died 10 minutes ago and lost their addresses. Trigger: gw's route leads to it by its proxy."""
    s.add("gw", "gateway")
    s.add("side", "proxy")
    s.calls(1, "web", "gw", 8443)
    s.crash("checkout", -600)
    last = "side" if s.trigger else "gw"
    s.route("gw", 8443, "side" if s.trigger else "checkout")
    if s.trigger:
        s.calls(1, "gw", "side")
    s.calls(1, last, "checkout", until=-600)
    s.calls(1, last, "checkout", since=-600, failed=True)


@story(200, True, "checkout")
def crash_behind_front(s):
    """The same, and gw stopped trying. Trigger: gw's route names checkout's front."""
    s.add("gw", "gateway")
    s.add("svc", "front")
    s.route("svc", 80, "checkout")
    s.calls(1, "web", "gw", 8443)
    s.crash("checkout", -600)
    s.route("gw", 8443, "svc" if s.trigger else "checkout")
    s.calls(1, "gw", "checkout", until=-600)


@story(200, True, "checkout")
def first_relay(s):
    """edge stopped sending web's calls to mesh 10 minutes ago. Trigger: another caller still reaches checkout by mesh."""
    s.add("edge", "gateway")
    s.add("mesh", "gateway")
    s.route("edge", 1, "mesh", 1)
    s.route("mesh", 1, "checkout")
    s.calls(1, "web", "edge", 1)
    s.calls(1, "edge", "mesh", 1, until=-600)
    s.calls(1, "mesh", "checkout", until=-600)
    if s.trigger:
        s.calls(20, "cron", "mesh", 1)
        s.calls(20, "mesh", "checkout")


@story(200, False, "gw")
def watched_gateway(s):
    """gw serves all calls. Trigger: it health-checks the address of a pod that is gone."""
    s.add("gw", "gateway")
    s.route("gw", 8443, "shop")
    s.calls(1, "web", "gw", 8443)
    s.calls(1, "gw", "shop")
    s.crash("gone", -900)
    if s.trigger:
        s.calls(5, "gw", "gone", since=-900, failed=True)


@story(200, True, "checkout")
def lone_lucky(s):
    """checkout's pods died; gw goes on to their released addresses. Trigger: gw's call for one of them gets through each 2 minutes."""
    s.add("gw", "gateway")
    s.route("gw", 8443, "checkout")
    s.calls(1, "web", "gw", 8443)
    s.calls(1, "gw", "checkout", until=-600)
    if s.trigger:
        s.calls(120, "gw", "checkout", since=-600)


@story(230, False, "shop")
def blip(s):
    """A job's calls failed for 60 s, and then the job ended. Trigger: it ended; without, its calls go on and get through."""
    s.calls(1, "web", "shop")
    s.calls(1, "job", "shop", until=20)
    s.calls(1, "job", "shop", since=20, until=80, failed=True)
    if not s.trigger:
        s.calls(1, "job", "shop", since=80)


@story(200, True, "shop")
def new_caller(s):
    """For STALL: a caller that began 10 minutes ago fails. Without the trigger it is an old one."""
    s.calls(1, "web", "shop")
    s.calls(1, "job", "shop", since=-600, failed=True)
    if not s.trigger:
        s.calls(1, "job", "shop", until=-600)


@story(200, True, "db")
def retrying_proxy(s):
    """db's proxy accepts calls, and db's addresses are gone. Trigger: they were released."""
    s.add("pool", "proxy")
    s.calls(1, "web", "pool", 5432)
    s.calls(1, "pool", "db", until=-600)
    s.calls(1, "pool", "db", since=-600, failed=True)
    s.route("pool", 5432, "db")
    if s.trigger:
        s.crash("db", -600)


@story(200, False, "shop")
def spare_of_other(s):
    """shop is well. A second service behind the same gateway is down. Trigger: a stray failure of a rare caller at gw."""
    s.add("gw", "gateway")
    s.route("gw", 1, "shop")
    s.route("gw", 2, "mail")
    s.calls(1, "web", "gw", 1)
    s.calls(1, "gw", "shop")
    s.calls(1, "crm", "gw", 2)
    s.calls(1, "gw", "mail", until=-600)
    s.calls(1, "gw", "mail", since=-600, failed=True)
    if s.trigger:
        s.calls(1, "cron", "gw", 1, since=-60, until=-59, failed=True)


@story(200, False, "billing")
def sibling_port(s):
    """billing is well and is called every 20 s by two gateways. Trigger: mesh refuses another, busy port, the only other one."""
    two_gateways(s)
    through(s, 20, "shop", 2, "billing")
    through(s, 0.5, "web", 1, "search", (-600, 1e5) if s.trigger else (1e5, 1e5))


@story(200, False, "checkout")
def ejected_and_back(s):
    """checkout was down behind gw and came back a minute ago. Trigger: it had been down."""
    s.add("gw", "gateway")
    s.route("gw", 8443, "checkout")
    s.calls(1, "web", "gw", 8443)
    s.calls(1, "gw", "checkout", until=-600)
    s.calls(1, "gw", "checkout", since=-60 if s.trigger else -600)


STALL, DELAY = int(os.environ.get("STALL", "0")), int(os.environ.get("LEASE_DELAY", "60" if sys.argv[1] == "blip" else "2"))


def run(c, cast, seconds):
    begin = int(time.time())
    f = Fleet(begin - 2400 - STALL)
    stages = []
    for name, suffix, trigger in cast:
        s = Stage(f, begin, suffix, trigger)
        s.name, s.story, s.seen = name, STORIES[name], []
        s.story(s)
        stages.append(s)

    def second(t0, t1):
        for s in stages:
            s.play(t0, t1)
        for t in every(0.1, t0, t1):
            f.call(t, "player", "catalog")

    second(f.start, begin)
    c.replay(f, begin, begin - (STALL or DELAY))
    c.watch(*[s.n(w) for s in stages for w in s.story.watched])

    def look():
        for s in stages:
            s.answer = a = c.ask("edges", callee=s.n(s.story.watched[0]))
            s.seen.append(a)

    t0 = int(time.time())
    for now in c.live(f, begin, t0 - begin + seconds, second, STALL + 9999 if STALL else DELAY):
        if now % 10 == 0 or not stages[0].seen:
            first = not stages[0].seen
            look()
            if first:
                report(c, stages, [])
    fired = c.fired()
    print("======== at the end")
    report(c, stages, fired)
    return stages


def report(c, stages, fired):
    for s in stages:
        s.alerts = [a for a in fired if any(a.get(k, "").endswith(s.suffix) for k in ("callee", "caller"))] if s.suffix else fired
        print(
            f"--- {s.name} {'TRIGGER' if s.trigger else 'control'}; ongoing in {sum(a['total_ongoing'] > 0 for a in s.seen)} of {len(s.seen)} looks; fired:",
            [(a["alertname"], a["severity"], a.get("caller"), a.get("callee")) for a in s.alerts],
        )
        for w in s.story.watched:
            a = c.ask("edges", callee=s.n(w))
            print("  ", w, codes(a), "edges", [e["caller"] for e in a["edges"]], "quiet", [q["caller"] for q in a.get("quiet_callers") or []])
            for r in a["failing"]:
                print("     ", {k: v for k, v in r.items() if v and k not in ("since", "last_failed", "or_earlier", "total_behind")})
    sys.stdout.flush()


def one(c, name):
    st = STORIES[name]
    (s,) = run(c, [(name, "", not CONTROL)], {"earlier-port": 40, "quiet-port": 40}.get(name, st.seconds))
    for w in st.watched:
        c.show("callers", w)
    if name == "earlier-port":
        return not c.ask("edges", callee="billing", since="15m")["failing"] and "billing's outage of two minutes has no row"
    if name == "quiet-port":
        return not any(a["total_ongoing"] for a in s.seen) and "every call has failed for 15 minutes, and no answer has an ongoing row"
    pages = [(a["alertname"], a["callee"]) for a in s.alerts if a["severity"] == "critical" and "callee" in a]
    if not st.outage:
        return pages and f"no caller has any trouble, and these page: {pages}"
    return not any(p[1] == st.watched[0] for p in pages) and f"nothing pages for the outage of {st.watched[0]}; pages: {pages}"


if sys.argv[1] == "survey":
    names = sys.argv[2:] or list(STORIES)
    main(lambda c: run(c, [(n, f".{i}{'ct'[t]}", bool(t)) for i, n in enumerate(names) for t in (1, 0)], 240) and None)
main(lambda c: one(c, sys.argv[1]))
