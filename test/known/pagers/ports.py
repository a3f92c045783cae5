#!/usr/bin/env python3
"""Outages behind gateways. The argument names the story, and CONTROL=1 leaves its trigger out."""

from typing import Any

from rig import CONTROL, Cluster, Fleet, choose, codes, every, past, release, unix


def two_gateways(c: Cluster, end: int, *ports: tuple[str, str, float, int, int]) -> None:
    """Each port has a caller, a backend, a period, and the seconds before the end between which mesh refused it."""
    f = Fleet(end - 3600)
    f.add("edge", "gateway")
    f.add("mesh", "gateway")
    for port, (caller, backend, period, down, up) in enumerate(ports, 1):
        f.add(backend)
        f.route("edge", port, "mesh", port)
        f.route("mesh", port, backend)
        for t in every(period, f.start, end):
            refused = end - down <= t < end - up
            f.call(t, caller, "edge", port)
            f.call(t, "edge", "mesh", port, refused)
            if not refused:
                f.call(t, "mesh", backend)
    c.replay(f, end)


def rows(c: Cluster, callee: str, start: int, end: int) -> list[dict[str, Any]]:
    c.show("callers", callee, start=start, end=end)
    return c.ask("edges", start, end, callee=callee)["failing"]


def long_range_quiet(c: Cluster) -> list[str]:
    """The same, with billing called each 5 s. Trigger: the range is 30 minutes."""
    end = past(120)
    two_gateways(c, end, ("shop", "billing", 5, 210, 120), ("web", "search", 0.2, 0, 0))
    return [] if rows(c, "billing", end - (300 if CONTROL else 1800), end) else ["billing's total outage of 90 s has no row"]


def two_ended(c: Cluster) -> list[str]:
    """billing's port was down from 13 to 10 minutes ago. Trigger: mail's was from 4 to 2 minutes ago."""
    end = past(120)
    two_gateways(c, end, ("shop", "billing", 1, 780, 600), ("web", "search", 1, 0, 0), ("crm", "mail", 1, 120 if CONTROL else 240, 120))
    times = [(end - unix(r["since"]), end - unix(r["last_failed"])) for r in rows(c, "billing", end - 900, end) if "shop" in r["behind"]]
    return [] if times == [(780, 600)] else [f"shop was hit from 780 to 600 s ago, and billing's answer says {times}"]


def one_caller(c: Cluster) -> list[str]:
    """mesh refuses billing's port now. Trigger: billing's caller also calls search, which is well."""
    end = past(120)
    two_gateways(c, end, ("shop" if CONTROL else "web", "billing", 1, 120, 0), ("web", "search", 1, 0, 0))
    wrong = []
    for command in (("callees", "web"), ("callers", "search"), ("blast", "search")):
        text = c.show(*command, start=end - 300, end=end)[1]
        wrong += [f"{command}: {line}" for line in text.splitlines() if "search" in line and "hit" in line]
    return wrong


def dead_backend(f: Fleet, died: int) -> None:
    f.add("gw", "gateway")
    f.route("gw", 1, "checkout")
    f.route("gw", 2, "search")
    f.events.append(release(died, f.add("checkout"), "checkout-0"))


def calls(f: Fleet, t0: int, t1: int, died: int, caller: str) -> None:
    for t in every(1, t0, t1):
        f.call(t, "app", "gw", 2)
        f.call(t, "gw", "search")
        f.call(t, caller, "gw", 1)
        if t < died:
            f.call(t, "gw", "checkout")


def main_caller_gives_up(c: Cluster) -> list[str]:
    """checkout died 10 minutes ago, and web still calls each second. Trigger: a batch job with 3 calls a second gave up after 30 s."""
    end = past(120)
    f, died = Fleet(end - 1800), end - 600
    dead_backend(f, died)
    calls(f, f.start, end, died, "web")
    for t in every(1 / 3, f.start, end if CONTROL else died + 30):
        f.call(t, "batch", "gw", 1)
        if t < died:
            f.call(t, "gw", "checkout")
    c.replay(f, end)
    c.show("callers", "checkout", start=end - 300, end=end)
    return [] if "not_relayed" in codes(c.ask("edges", end - 300, end, callee="checkout")) else ["a dead service looks healthy"]


choose([long_range_quiet, two_ended, one_caller, main_caller_gives_up])
