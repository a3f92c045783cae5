#!/usr/bin/env python3
"""borders-6: west is lost, retired, rebuilt with no backup, and added again. Final windows then lose its flows, and are still final and whole.
CONTROL=1: it is rebuilt from a backup."""

from rig import *


def main():
    east, west = join(Region("east", "10.1.0.0/16"), Region("west", "10.2.0.0/16"))
    t = time.time()
    Live(east, [acquire(t - 60, "10.1.0.1", "cart"), acquire(t - 60, "10.1.0.2", "db")], lambda t: [flow(t, "10.1.0.1", "10.1.0.2")])
    play = lambda: Live(west, [acquire(t - 60, "10.2.0.1", "web")], lambda t: [flow(t, "10.2.0.1", "10.1.0.2")])
    sender, start = play(), window(time.time()) + 10
    ask = lambda: east.get(f"/v1/edges?callee=db&{span(start, start + 10)}")
    wait(lambda: final(ask()), 90, "no window became final")
    first, backup = ask(), west.backup()
    sender.stop()
    west.kill()
    east.must("regions", "retire", "west", "--yes")
    retired = ask()
    west.replace(backup if CONTROL else None)
    west.add(east)
    east.add(west)
    play()
    wait(lambda: final(ask()), 60)
    a = ask()
    return (
        final(a) and edges(a) != edges(first),
        f"final at first: {edges(first)}; partial while retired: {retired['partial']}; now final: {final(a)}, partial: {a['partial']}, {edges(a)}, warnings {codes(a)}",
    )


run(main)
