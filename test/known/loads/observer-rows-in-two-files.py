#!/usr/bin/env python3
"""Two exporters report each call. The argument says how their log is cut in two:
  overlap  two exports in one command both have the rows of the second at the cut
  rotated  the log is rotated between two exporters' rows of a call, and each file has its own command
CONTROL=1: the same rows are in one file."""

from rig import *


def test():
    T = hours_ago(2)
    lease_file(T)
    start()
    head = "time,exporter,src,dst"

    def rows(s, exporter, first):
        return ["%s,%s,10.0.0.7:%d,10.0.0.9:80" % (ts(T + s), exporter, first + n) for n in range(10)]

    before, cut, after = (
        rows(5, "r1", 40000) + rows(6, "r2", 40000) + rows(29, "r1", 41000),
        rows(30, "r2", 41000),
        rows(55, "r1", 42000) + rows(56, "r2", 42000),
    )
    if CONTROL:
        write("a.csv", head, *before, *cut, *after)
        r = imp("leases.csv", "a.csv")
    elif sys.argv[1] == "overlap":
        write("a.csv", head, *before, *cut)
        # A larger second file is read last. Its other calls are billing's.
        write("b.csv", head, *cut, *after, *("%s,r1,10.0.0.8:%d,10.0.0.9:80" % (ts(T + 58), 33000 + n) for n in range(20000)))
        r = imp("leases.csv", "a.csv", "b.csv")
    else:
        write("a.csv", head, *before)
        write("b.csv", head, *cut, *after)
        assert imp("--more", "leases.csv", "a.csv").returncode == 0
        r = imp("b.csv")
    if r.returncode:
        return False
    a = final(T, T + 60)
    print("cart made 30 calls; final:", counts(a["edges"]), "warnings:", codes(a))
    return counts(a["edges"])["cart", "checkout"] != 30


main(test, "calls count twice, with no notice", "each call counts once, or the files are refused")
