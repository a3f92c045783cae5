#!/usr/bin/env python3
"""Calls by the ports of middleboxes and fronts. The argument names the story, and CONTROL=1 leaves its trigger out."""

from rig import CONTROL, Fleet, choose, every, past


def plain_twin(c):
    """A gateway gives up on shop's port of db. Trigger: it goes on reaching another port of db."""
    end = past(120)
    f = Fleet(end - 1200)
    f.add("edge", "gateway")
    for port, caller, backend, until in ((1, "shop", "db", end - 600), (2, "web", "search" if CONTROL else "db", end)):
        f.route("edge", port, backend, port)
        for t in every(1, f.start, end):
            f.call(t, caller, "edge", port)
            if t < until:
                f.call(t, "edge", backend, port)
    c.replay(f, end)
    return not c.ask("edges", end - 300, end, callee="db").get("unrelayed") and "none of shop's calls gets through, and nobody is hit"


choose([plain_twin])
