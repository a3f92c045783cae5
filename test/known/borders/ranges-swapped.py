#!/usr/bin/env python3
"""borders-18: west and north trade ranges while east is cut off. East then never takes either's new ranges, and leaves both out of its answers.
CONTROL=1: only one range moves."""

from rig import *


def main():
    east, west, north = join(Region("east", "10.1.0.0/16"), Region("west", "10.2.0.0/16,10.20.0.0/16"), Region("north", "10.3.0.0/16,10.30.0.0/16"))
    for r in east, west, north:
        Live(r)
    cut(east, west, "reset")
    cut(east, north, "reset")

    def give(r, ranges):
        wait(lambda: r.cli("regions", "set", r.name, "--region-ranges", ranges)[0] == 0, 30, "the ranges were refused")

    give(west, "10.2.0.0/16")
    give(north, "10.3.0.0/16,10.30.0.0/16,10.20.0.0/16")
    if not CONTROL:
        give(north, "10.3.0.0/16,10.20.0.0/16")
        give(west, "10.2.0.0/16,10.30.0.0/16")
    heal(east, west)
    heal(east, north)
    time.sleep(8)
    whole = wait(lambda: not east.get("/v1/edges")["partial"] and all(r.get("lag_seconds", 0) < 5 for r in east.get("/v1/regions")["regions"]), 45)
    again = [] if whole else [east.cli("regions", "add", r.name, "--at", ",".join(east.links[r.name].at))[0] for r in (west, north)]
    return (
        not whole,
        f"east's answers are whole again: {bool(whole)}; exit codes of adding them again: {again}; {[r.get('problem', '')[:90] for r in east.get('/v1/regions')['regions'][1:]]}",
    )


run(main)
