"""Nodes with 600 MiB each, under ulimit -d, get more of one kind of record than that holds. CONTROL=1 sends a tenth.
memory.py unprobed: hours of lease events, before any probe reports.
memory.py flood: millions of lease events within a minute.
memory.py routes: the same routes again and again, with new times.
memory.py ports: routes on ever new ports.
memory.py route-claims: claims of routes, each for one minute.
memory.py pairs: millions of different pairs of services within a minute.
No node may die. Ever new routes must be refused with a warning, and the rest taken."""

from crig import *

COUNT = 10000


def address(i):
    return f"10.9.{i // 250}.{i % 250 + 1}"


def events(n, t):
    if MODE in ("routes", "ports"):
        first = 100 * n * (MODE == "ports") + 1
        return [{"kind": "route", "time": t, "service": f"p{i % 100}", "port": first + i // 100, "backend": "cart"} for i in range(COUNT)]
    return [{"kind": "acquire", "time": t, "address": address(i), "workload": f"w{n}-{i}", "service": f"s{n}-{i % 2}"} for i in range(COUNT)]


def claims(n, t):
    sure = {"from": stamp(t), "until": stamp(t + 60)}
    return [{"sure": sure, "id": str(n), "service": f"p{i % 100}", "port": i // 100 + 1, "backend": "cart"} for i in range(COUNT)]


def calls(n, t):
    return [{"time": t, "src": address(n) + ":4000", "dst": address(i) + ":80"} for i in range(COUNT)]


def dead(nodes):
    return [n.name for n in nodes if n.process.poll() is not None]


def retire(node):
    """A busy node may give no answer in time, and then asks for the same order again."""
    done = node.cli("sources", "retire", "sched", "--kind", "leases", check=False)
    assert done.returncode == 0 or "no answer in time" in done.text, done.text
    return done.returncode == 0


def test():
    limited = write("limited", f'#!/bin/sh\nulimit -d {600 << 10}\nexec {LEASEMAP} "$@"\n')
    os.chmod(limited, 0o755)
    ns = cluster(*FAST, program=limited)
    a, first, rounds = ns[0], window() - 36000, (1200 if MODE == "pairs" else 400) // (10 if CONTROL else 1)
    if MODE == "pairs":
        a.leases(None, *[acquire(first, address(i), f"s{i}") for i in range(COUNT)])
        fleet(a)
    epoch = MODE == "route-claims" and a.leases(first, open=True, run="r")["epoch"]
    lasting = MODE in ("ports", "route-claims")
    for n in range(rounds):
        t = first + 60 * n if MODE == "unprobed" or epoch else time.time()
        if MODE == "pairs":
            code, answer = a.post("/v1/flows", batch(n + 1, t, *calls(n, stamp(t))), limit=40)
        elif epoch:
            request = {"source": "sched", "run": "r", "epoch": epoch, "revision": n + 1, "complete_before": stamp(t), "claims": claims(n, t)}
            code, answer = a.post("/v1/leases", request, limit=15)
        else:
            code, answer = a.post("/v1/leases", {"source": "sched", "complete_before": stamp(t), "events": events(n, stamp(t))}, limit=15)
        if dead(ns):
            return f"{dead(ns)} died after {n * COUNT} records"
        if code != 200:
            say("refused after", n * COUNT, answer)
            if MODE != "pairs" and not (lasting and code == 429):
                return f"leases get {code}"
            if lasting:
                until("the warning", lambda: any(w["code"] == "lease_memory_full" for w in a.status()["warnings"]))
                until("the retirement", lambda: retire(a))
            break
    if MODE == "unprobed":
        a.flows(1, time.time(), *[flow(first + 60 * n + 5, address(0), address(1)) for n in range(rounds - 1)])
        got = edges(a.final(first, t - 10))
        return got != {(f"s{n}-0", f"s{n}-1"): 1 for n in range(rounds - 1)} and f"the edges are {got}"
    ns[1].kill()
    ns[1].start()
    t = window() + 10
    if MODE == "pairs":
        a.flows(0, time.time(), last=True)
        t = t // 60 * 60 + 80  # By then the flood's last minute is sealed.
        sleep_to(t)
        if dead(ns):
            return f"{dead(ns)} died after the flood"
    else:
        fleet(a)
    a.leases(None, {"kind": "route", "time": stamp(t), "service": "edge", "port": 80, "backend": "cart"}, source="job", events_only=True)
    a.flows(1, t + 10, flow(t, CART), last=True, source="after")
    got = [edges(m.final(t, t + 10, callee="checkout")) for m in ns]
    return got != 3 * [{("cart", "checkout"): 1}] and f"the edges afterwards are {got}"


main(test)
