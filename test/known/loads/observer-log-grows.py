#!/usr/bin/env python3
"""A log with an exporter column is not known again when it has grown, though it was only appended to. The argument says why:
  denied   a second exporter's row, appended later, denies a call that the first had let through
  no-port  an appended row has no source port, as a ping's has, and the log has whole seconds
Each is imported with --more, and "denied" also without, into another cluster. CONTROL=1 leaves that one row out."""

from rig import *


def test():
    T = hours_ago(2)
    lease_file(T)
    bad = False
    denied = sys.argv[1] == "denied"

    def row(s, port, exporter="fw-1", action="allow"):
        return "%s,%s,10.0.0.7,%d,10.0.0.9,80,%s" % (ts(T + s), exporter, port, action)

    trigger = [] if CONTROL else [row(64, 40064, "fw-2", "deny")] if denied else [row(70, 0)]
    same_second = [] if denied else [row(64, 50000)]
    want = 120 if denied else 121 + len(trigger)
    for name, more in [("with", ["--more"]), ("without", [])][: 1 + denied]:
        start(name=name)
        write("fw.csv", "time,exporter,src_ip,src_port,dst_ip,dst_port,action", *(row(s, 40000 + s) for s in range(65)))
        assert imp(*more, "leases.csv", "fw.csv").returncode == 0
        final(T, T + (60 if more else 70))
        append("fw.csv", *same_second, *trigger, *(row(s, 40000 + s) for s in range(70, 125)))
        if imp("fw.csv").returncode == 0:
            final(T, T + 130)
        time.sleep(3)
        a = edges(T, T + 130)
        print("the log has %d calls; edges:" % want, counts(a["edges"]), "late:", counts(a["late"]), "warnings:", codes(a))
        bad = bad or total(a["edges"]) != want or total(a["late"]) > 1
        down(name)
    return bad


main(test, "a grown log is refused, or its counted rows are listed as late too", "a grown log adds just its new rows")
