"""Stories that need only old data, replayed into a real cluster. Usage: replayed.py CASE. CONTROL=1 leaves the trigger out."""

import sys
import time

from rig import *

END = int(time.time()) // 60 * 60 - MINUTE
ZERO, EVER = END - 20 * MINUTE, END + HOUR


def paging(c, f, minute):
    """Replays up to a minute of the story, and returns the services that page in /metrics/failing."""
    c.replay(f, ZERO + minute * MINUTE)
    found = c.outages(ZERO - MINUTE, ZERO + minute * MINUTE)
    for o in found:
        print(f"minute {minute}: {brief(o, ZERO)}")
    return {o["service"] for o in found if o["pages"]}


def behind_front(f, caller, service, rate, down):
    """As in Kubernetes: a call that gets through is seen at the pod, and one that is rejected at the Service's address."""
    f.service(service), f.service("svc-" + service, "front")
    f.event("route", f.start - 60, service="svc-" + service, port=80, backend=service, backend_port=8080)
    f.calls(caller, service, lambda t: rate(t) * (1 - down(t)))
    f.calls(caller, "svc-" + service, lambda t: rate(t) * down(t), 1, port=80)


def scraper_resolves(c):
    """Callers of three dead services give up or back off, while a scraper still reaches another port. Control: no scraper."""
    f, down = Fleet(ZERO - HOUR), during((ZERO, EVER))
    behind_front(f, "web", "gave-up", during((0, ZERO + 2 * MINUTE), share=10), down)
    behind_front(f, "web", "backed-off", during((0, ZERO + 2 * MINUTE), share=10, otherwise=0.02), down)
    f.event("unready", ZERO, service="gave-up"), f.event("unready", ZERO, service="backed-off")
    f.route("edge-gw", 8443, "unrelayed"), f.route("edge-gw", 8444, "catalog")
    f.calls("partner", "unrelayed", during((0, ZERO + 3 * MINUTE), share=10), via=("edge-gw", 8443), dropped=down)
    f.calls("partner", "catalog", 3, via=("edge-gw", 8444))
    f.calls("web", "direct", during((0, ZERO + 2 * MINUTE), share=10), down)  # With no front, this one stays.
    for service in () if CONTROL else ("gave-up", "backed-off", "unrelayed", "direct"):
        f.calls("prometheus", service, 0.5, port=9090)
    first = paging(c, f, 2)
    need(len(first) == 4, "not all four page at first")
    paging(c, f, 20)
    up, now = c.scrape()
    need(up, "the answer is stale")
    if first - now:
        return f"the pages of {sorted(first - now)} resolved, though no call of their victims has got through"


def machines_dilute(c):
    """A quiet service has no ready pod for 20 minutes, and all its callers' calls fail. The kubelets' checks connect. Control: no checks."""
    f = Fleet(ZERO - HOUR)
    behind_front(f, "web", "refunds", lambda t: 0.2, during((ZERO, EVER)))
    f.event("unready", ZERO, service="refunds")
    for n in range(0 if CONTROL else 20):  # 20 pods, each with a liveness and a readiness check every 10 s.
        f.calls(f"node:machine-{n}", "refunds", 0.2)
    if not any([paging(c, f, minute) for minute in (2, 5, 10, 20)]):
        return "every call of refunds' callers failed for 20 minutes, and it never paged, since machines' good calls count in its share"


def cause_worsens(c):
    """db fails 10% of its calls, which takes five services down. Three minutes later it fails all. Control: it fails all from the start."""
    f = Fleet(ZERO - HOUR)
    for n in range(5):
        f.calls(f"api-{n}", "db", 5, lambda t: 0 if t < ZERO else 1 if CONTROL or t >= ZERO + 3 * MINUTE else 0.1)
        f.calls("web", f"api-{n}", 5, during((ZERO + 10, EVER)))
    need(paging(c, f, 2) == {"db"}, "db is not the one root at first")
    paging(c, f, 20)
    if (now := c.pages()) != {"db"}:
        return f"when db got worse, its victims became roots: {sorted(now)} page"


def root_by_id(c):
    """api has failed 8% of its calls for an hour. Then db dies, and api with it. Control: api was healthy until then."""
    f = Fleet(ZERO - 90 * MINUTE)
    f.calls("web", "api", 10, lambda t: 1 if t >= ZERO else 0.08 if t >= ZERO - HOUR and not CONTROL else 0)
    f.calls("api", "db", 5, during((ZERO, EVER)))
    c.replay(f, END)
    [listed] = c.outages(END - 5 * MINUTE, END, service="api")
    [by_id] = c.ask("outages", id=listed["id"])["outages"]
    print("in the list:", brief(listed, ZERO), "\nby its id:  ", brief(by_id, ZERO))
    c.show("outages", "--id", listed["id"])
    if differ := [k for k in ("root", "pages", "caused_by") if listed.get(k) != by_id.get(k)]:
        return f"one outage has other {differ} by its id than in the list"


def shifted_by_id(c):
    """db fails 10% of its calls, which takes api down. An hour later it fails all. Control: it stays at 10%."""
    f = Fleet(ZERO - 70 * MINUTE)
    f.calls("api", "db", 5, lambda t: 0 if t < ZERO - HOUR else 0.1 if CONTROL or t < ZERO else 1)
    f.calls("web", "api", 5, during((ZERO - HOUR + 10, EVER)))
    c.replay(f, END)
    [listed] = c.outages(END - 5 * MINUTE, END, service="api")
    [by_id] = c.ask("outages", id=listed["id"])["outages"]
    if differ := [k for k in ("root", "pages", "caused_by") if listed.get(k) != by_id.get(k)]:
        return f"one outage has other {differ} by its id than in the list"


def late_all_clear(c):
    """A probe that was not announced sends 3,000 failed calls after their windows have closed. Control: it sends them in time."""
    f = Fleet(ZERO - 10 * MINUTE)
    f.calls("cart", "checkout", 1), f.service("web")
    failed = [dict(time=iso(ZERO + i / 10), src=f.address["web"] + ":40000", dst=f.address["checkout"] + ":8080", failed=True) for i in range(3000)]
    send = lambda: print(c.text("/v1/flows", dict(source="new-probe", run="r", seq=1, last=True, flows=failed)))
    for step in (send, lambda: c.replay(f, END))[:: 1 if CONTROL else -1]:
        step()
    time.sleep(6)
    times = ("--from", iso(ZERO), "--to-time", iso(ZERO + 5 * MINUTE))
    until(lambda: "web" in c.show("callers", "checkout", *times)[1], "callers does not name web")
    shown = {" ".join(q): c.show(*q, *times) for q in (("outages",), ("outages", "checkout"), ("failing",))}
    if clear := [q for q, (code, text) in shown.items() if code == 0 and "WARNING" not in text and "web" not in text]:
        return f"{clear} give an all-clear with no warning, over a range with 3,000 acknowledged failed calls"


def old_probe_excuses(c):
    """A proxy stops relaying to its one backend. Another machine's probe died half an hour earlier. Control: none has died."""
    f = Fleet(ZERO - 30 * MINUTE)
    f.service("orders-proxy", "proxy")
    f.calls("web", "orders", 10, via=("orders-proxy", 80), dropped=during((ZERO, EVER)))
    c.leasemap("settings", "set", "silence", "10s", "--to", f"127.0.0.1:{c.port}")  # Only so as not to wait 5 minutes.
    c.send_flows(f, f.start + 1)
    if not CONTROL:
        c.text("/v1/flows", dict(source="dead-machine", run="r", seq=1, flows=[], watching_since=iso(f.start), complete_before=iso(f.start + 5)))
    if not paging(c, f, 20):
        return "no call has got through the proxy for 20 minutes, and a probe that died 30 minutes before that excuses it, so nothing pages"


def expected_port(c):
    """Failures are declared expected at their port, at a front and at a gateway. Control: they are declared with no port."""
    f, down = Fleet(ZERO - 10 * MINUTE), during((ZERO, EVER))
    f.service("batch-export"), f.service("svc-batch-export", "front")
    f.event("route", f.start - 60, service="svc-batch-export", port=9090, backend="batch-export", backend_port=9090)
    f.event("unready", ZERO, service="batch-export")
    f.calls("prometheus", "batch-export", during((0, ZERO)), port=9090), f.calls("prometheus", "svc-batch-export", down, 1, port=9090)
    f.route("edge-gw", 8443, "admin")
    f.calls("old-client", "admin", 2, via=("edge-gw", 8443), refused=down)
    need(paging(c, f, 20) == {"batch-export", "edge-gw"}, "other services page at first")
    need(c.pages() == {"batch-export", "edge-gw"}, "the scrape has other pages")
    for caller, callee in (("prometheus", "*batch-*:9090"), ("old-client", "edge-gw:8443")):
        need(c.show("expected", "add", caller, callee.split(":")[0] if CONTROL else callee, "--why", "harmless")[0] == 0, "it was refused")
    if now := c.pages(awaited=set()):
        return f"{sorted(now)} page, though all failures are declared expected; before that, batch-export and edge-gw did"


def id_by_range(c):
    """A gateway refuses the calls for orders for 3 minutes. From the third on, direct calls fail too. Control: the gateway refuses none."""
    f = Fleet(ZERO - 10 * MINUTE)
    f.route("edge-gw", 8443, "orders")
    f.calls("partner", "orders", 3, via=("edge-gw", 8443), refused=0 if CONTROL else during((ZERO, ZERO + 3 * MINUTE)))
    f.calls("web", "orders", 3, during((ZERO + 2 * MINUTE, EVER)))
    c.replay(f, END)
    ids = set()
    for minutes in (5, 30):
        [outage] = c.outages(END - minutes * MINUTE, END, service="orders")
        [row] = [r for r in c.ask("edges", END - minutes * MINUTE, END, callee="orders")["failing"] if r["caller"] == "web"]
        print(f"last {minutes} minutes: /v1/outages has {outage['id']}, and web's failing row {row['outage']}")
        ids |= {outage["id"], row["outage"]}
    if len(ids) > 1:
        return "a failing row's outage id depends on the range, and is not that of /v1/outages"


def gateway_hidden(c):
    """A gateway's smallest backend is down. Ten minutes later the gateway dies, and refuses all calls. Control: that backend is healthy."""
    f, dead = Fleet(ZERO - 10 * MINUTE), during((ZERO + 10 * MINUTE, EVER))
    for port, (backend, rate) in enumerate((("checkout", 10), ("catalog", 10), ("newsletter", 0.2)), 8443):
        f.route("edge-gw", port, backend)
        fails = during((ZERO, EVER)) if backend == "newsletter" and not CONTROL else 0
        f.calls("browser", backend, rate, fails, via=("edge-gw", port), refused=dead)
    before = paging(c, f, 9)
    paging(c, f, 20)
    if not (now := c.pages()) - before:
        return f"the gateway has refused every call for 10 minutes, and only {sorted(now)} pages, as it did before"


stories = (
    gateway_hidden,
    scraper_resolves,
    machines_dilute,
    cause_worsens,
    root_by_id,
    shifted_by_id,
    late_all_clear,
    old_probe_excuses,
    expected_port,
    id_by_range,
)
main(lambda: {f.__name__.replace("_", "-"): f for f in stories}[sys.argv[1]](Cluster()))
