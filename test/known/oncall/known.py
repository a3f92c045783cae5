#!/usr/bin/env python3
"""Known bugs of the answers that had no script. Give a story's name. CONTROL=1 leaves its trigger out."""

import random
import time

from rig import CONTROL, Fleet, acquire, choose, codes, every, need, past, stamp


def alarmed(c, callee):
    """Whether a scrape has anything that the shipped rules would alert on."""
    gauges = c.gauges(callee)
    print(*gauges, sep="\n")
    return any(name == "leasemap_edge_failing_ratio" or name in ("leasemap_watch_up", "leasemap_watch_known") and value == 0 for name, _, value in gauges)


def long_lease_stall(c):
    """k-80. One of two lease sources has stood still for 70 minutes. checkout has been down for 4. CONTROL: the stall began 20 minutes ago."""
    now = int(time.time())
    f, stalled = Fleet(now - 6000), now - (1200 if CONTROL else 4200)
    c.send_leases([acquire(f.start, "10.9.0.1", "printer-1", "printer")], stalled, "office")
    for t in every(1, f.start, now):
        f.call(t, "cart", "checkout", failed=t >= now - 240)
    c.send(f, now)
    c.wait("final_before", stalled // 10 * 10)
    c.show("callers", "checkout")
    return not alarmed(c, "checkout") and "all of cart's calls fail, and the scrape has leasemap_watch_up 1 and no failing ratio"


def new_caller_in_lease_stall(c):
    """k-80. A lease source has stood still for 20 minutes. Another's new service has failed every call for 15. CONTROL: nothing stalls."""
    now = int(time.time())
    f, stalled = Fleet(now - 3000), now - (0 if CONTROL else 1200)
    c.send_leases([acquire(f.start, "10.9.0.1", "printer-1", "printer")], stalled, "office")
    for t in every(1, f.start, now):
        f.call(t, "cart", "checkout")
    for t in every(1, now - 900, now):
        f.call(t, "cart-v2", "checkout", failed=True)
    c.send(f, now)
    c.wait("settled_before", stalled // 10 * 10)
    c.show("callers", "checkout")
    return not alarmed(c, "checkout") and "cart-v2 has failed every call for 15 minutes, and the scrape has leasemap_watch_up 1 and no failing ratio"


def busy_behind_nginx(c):
    """k-83. web calls checkout 10 times a second through a gateway that has no routes. CONTROL: it has one."""
    end = past()
    f = Fleet(end - 600)
    f.add("nginx", "gateway")
    if CONTROL:
        f.route("nginx", 443, "checkout")
    for t in every(0.1, f.start, end):
        f.call(t, "web", "nginx", 443)
        f.call(t, "nginx", "checkout")
    c.replay(f, end)
    code, text = c.show("callers", "checkout", end=end)
    return code == 0 and "No callers in this range" in text and "a service with 3,000 flows has 'No callers in this range', with exit code 0"


def refusals_follow_dns(c):
    """db dies, and its proxy refuses web. The proxy's last call was to DNS. CONTROL: it makes none."""
    end = past()
    f, died = Fleet(end - 1200), end - 200
    f.add("lb", "proxy")
    f.add("dns")
    for t in every(1, f.start, end):
        f.call(t, "web", "lb", failed=t >= died + 10)
        f.call(t, "cron", "dns", 53)
        if t < died:
            f.call(t, "lb", "db")
    if not CONTROL:
        f.call(died + 12, "lb", "dns", 53)
    c.replay(f, end)
    c.show("callers", "dns", end=end)
    c.show("callers", "db", end=end)
    dns, db = (c.ask("edges", end=end, callee=name) for name in ("dns", "db"))
    wrong = ["web is failing to reach dns, with no warning"] * (dns["total_ongoing"] > 0 and not codes(dns))
    return wrong + ["db has no failing row"] * (not db["failing"])


def refusals_at_metrics_port(c):
    """A scraper is refused at a proxy's port for metrics, while all calls to its backend get through. CONTROL: there is no scraper."""
    now = int(time.time())
    f = Fleet(now - 1200)
    f.add("lb", "proxy")
    f.route("lb", 5432, "db")
    for t in every(1, f.start, now):
        f.call(t, "web", "lb", 5432)
        f.call(t, "lb", "db")
    for t in [] if CONTROL else every(5, f.start, now):
        f.call(t, "scraper", "lb", 9100, failed=True)
    c.replay(f, now)
    c.show("callers", "db")
    return alarmed(c, "db") and "db raises an alert for refusals at its proxy's other port"


def front_gains_backend(c):
    """A front has rejected web for 4 minutes. Two minutes ago its port gained a second backend. CONTROL: it didn't."""
    end = past()
    f, died = Fleet(end - 1200), end - 240
    f.add("checkout-svc", "front")
    f.add("checkout-canary")
    f.route("checkout-svc", 80, "checkout")
    for backend in [] if CONTROL else ["checkout", "checkout-canary"]:
        f.route("checkout-svc", 80, backend, at=end - 120)
    for t in every(1, f.start, end):
        f.call(t, "web", "checkout-svc" if t >= died else "checkout", failed=t >= died)
    c.replay(f, end)
    c.show("callers", "checkout", end=end)
    rows = [(r["since"], r["ongoing"]) for r in c.ask("edges", end=end, callee="checkout")["failing"]]
    return rows != [(stamp(died), True)] and f"one outage since {stamp(died)} has the rows (since, ongoing) {rows}"


def explain_rejected_caller(c):
    """All of web's calls in the range were rejected at checkout's front. CONTROL: the outage began within the range."""
    end = past()
    f, died = Fleet(end - 1200), end - (100 if CONTROL else 400)
    f.add("checkout-svc", "front")
    f.route("checkout-svc", 80, "checkout")
    for t in every(1, f.start, end):
        f.call(t, "web", "checkout-svc" if t >= died else "checkout", failed=t >= died)
    c.replay(f, end)
    need(c.ask("edges", end=end, callee="checkout")["total_ongoing"] == 1, "web is failing to reach checkout")
    return "No such edge in this range" in c.show("explain", "web", "checkout", end=end)[1] and "explain denies the edge of a caller that is failing now"


def outage_between_calls(c):
    """cron calls every 45 s. Its last 13 calls failed, the latest 40 s ago. CONTROL: 10 s ago."""
    end = past()
    f = Fleet(end - 3000)
    for t in every(1, f.start, end):
        f.call(t, "web", "search")
    for t in every(45, f.start, end, end - (10 if CONTROL else 40)):
        f.call(t, "cron", "db", failed=t >= end - 600)
    c.replay(f, end)
    c.show("callers", "db", end=end)
    rows = c.ask("edges", end=end, callee="db")["failing"]
    return not any(r["ongoing"] or r.get("inconclusive") for r in rows) and "no call has got through since the outage began, and it is listed as over"


def dead_spare(c):
    """A proxy checks a dead spare each second, and all of web's calls get through. CONTROL: the spare is alive."""
    now = int(time.time())
    f, died = Fleet(now - 1500), now // 10 * 10 - 200
    f.add("lb", "proxy")
    f.events.append(acquire(f.start, "10.2.0.1", "db-spare", "db"))
    for t in every(0.2, f.start, now):
        f.call(t, "web", "lb")
        f.call(t, "lb", "db")
    for t in every(1, f.start, now):
        f.call(t, "lb", "10.2.0.1", failed=t >= died and not CONTROL)
    c.replay(f, now)
    c.show("callers", "db", end=died + 20)
    hit = any(d.get("trouble") == "hit" for d in c.ask("blast", end=died + 20, service="db")["confirmed"])
    return ["web is shown as hit"] * hit + ["db raises an alert"] * alarmed(c, "db")


def bypassed_gateway_is_quiet(c):
    """web called checkout through gw, and now calls it directly. gw never made a call of its own. CONTROL: web still goes through gw."""
    end = past()
    f = Fleet(end - 1500)
    f.add("gw", "gateway")
    f.route("gw", 8443, "checkout")
    for t in every(1, f.start, end):
        if CONTROL or t < end - 600:
            f.call(t, "web", "gw", 8443)
            f.call(t, "gw", "checkout")
        else:
            f.call(t, "web", "checkout")
    c.replay(f, end)
    c.show("blast", "checkout", end=end)
    return any(d["service"] == "gw" for d in c.ask("blast", end=end, service="checkout")["ranked"]["services"]) and "gw is listed as a quiet caller"


def gateway_behind_failing_proxy(c):
    """gw calls auth itself, through a proxy whose relays all fail. CONTROL: gw is an ordinary service."""
    end = past()
    f = Fleet(end - 1200)
    f.add("gw", "service" if CONTROL else "gateway")
    f.add("auth-lb", "proxy")
    for t in every(1, f.start, end):
        f.call(t, "gw", "auth-lb")
        f.call(t, "auth-lb", "auth", failed=t >= end - 120)
    c.replay(f, end)
    c.show("blast", "auth", end=end)
    c.show("callees", "gw", end=end)
    return (
        not any(d["service"] == "gw" and d.get("trouble") for d in c.ask("blast", end=end, service="auth")["ranked"]["services"]) and "gw is not marked as hit"
    )


def bursts_are_sure_changes(c):
    """40 callers each send bursts of 50 flows at random, at a steady one a minute. CONTROL: the same flows come singly."""
    end, chance = past(), random.Random(1)
    f, burst = Fleet(end - 1500), 1 if CONTROL else 50
    for i in range(40):
        t = f.start
        while (t := t + chance.expovariate(50 / 60 / burst)) < end - 0.001:
            for _ in range(burst):
                f.call(t, f"job-{i}", "store")
    c.replay(f, end)
    c.show("changes", "store", "--limit", "3", end=end)
    sure = c.ask("changes", end=end, callee="store")["total_changed"]
    return sure > 0 and f"{sure} of 40 steady callers have surely risen or fallen"


def stopped_proxy_unconfirmed(c):
    """web has called lb for 20 minutes. 40 s ago lb stopped relaying. Leases are 100 s behind. CONTROL: it goes on relaying."""
    now = int(time.time())
    f = Fleet(now - 1200)
    f.add("lb", "proxy")
    for t in every(1, f.start, now):
        f.call(t, "web", "lb")
        if CONTROL or t < now - 40:
            f.call(t, "lb", "db")
    c.replay(f, now, now - 100)
    c.show("callers", "lb")
    return (
        any(not e["confirmed"] for e in c.ask("edges", callee="lb")["edges"])
        and "the proxy's old caller is 'new, or the ghost of an address's previous tenant'"
    )


long_lease_stall.flags = new_caller_in_lease_stall.flags = ("--await-leases", "scheduler,office")
choose(
    [
        long_lease_stall,
        new_caller_in_lease_stall,
        busy_behind_nginx,
        refusals_follow_dns,
        refusals_at_metrics_port,
        front_gains_backend,
        explain_rejected_caller,
        outage_between_calls,
        dead_spare,
        bypassed_gateway_is_quiet,
        gateway_behind_failing_proxy,
        bursts_are_sure_changes,
        stopped_proxy_unconfirmed,
    ]
)
