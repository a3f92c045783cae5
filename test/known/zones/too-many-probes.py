"""1,430 probes fit in three nodes' open files, and not in two. One node dies. CONTROL=1 allows more files."""

from crig import *


def lag(nodes):
    """Gives how far finality is behind. A crowded node may close the connection."""
    for n in nodes * 10:
        if "final_before" in (s := n.status()):
            say(s["final_before"], codes(s), s["troubles"][:1])
            return time.time() - seconds(s["final_before"])
    return float("inf")


def test():
    limited = write("limited", f'#!/bin/sh\nulimit -n {4000 if CONTROL else 1400}\nexec {LEASEMAP} "$@"\n')
    os.chmod(limited, 0o755)
    ns = cluster(*FAST, program=limited)
    load = "--rate 2860 --batch 2 --scale 0.05 --duration 3m --progress stated".split()
    spawn("fleet.log", LEASEMAP, "simulate", "--to", ",".join(n.to for n in ns), *load)
    time.sleep(40)
    if lag(ns) > 25:
        raise HarnessError("three nodes don't carry the fleet")
    ns[2].kill()
    time.sleep(55)
    return (behind := lag(ns[:2])) > 40 and f"finality is {behind:.0f} s behind"


main(test)
