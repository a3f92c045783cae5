#!/usr/bin/env python3
"""A job imports one growing log with --more. Once the log's first import has left history, none of the later ones is known again.
With no argument the new rows are refused for good. With --distinct, imported rows count again. Settings are the defaults.
CONTROL=1: the same log covers 20 days, not 34."""

from rig import *


def test():
    days = 20 if CONTROL else 34
    T = hours_ago(24 * (days + 1))
    lease_file(T)
    start()
    write("conn.csv", "time,src,dst")
    for day in range(days):
        append("conn.csv", *("%s,10.0.0.7:%d,10.0.0.9:80" % (ts(T + day * 86400 + h * 3600 + 5), 40000 + n) for h in range(24) for n in range(10)))
        imp(*sys.argv[1:], *["--more"][: day < days - 1], *["leases.csv"][: day == 0], "conn.csv", quiet=day < days - 2)
        time.sleep(4 if day >= days - 5 else 0.1)
    a = edges(T + (days - 10) * 86400, T + days * 86400)
    print("the last ten days have 2400 rows; edges:", counts(a["edges"]), "late:", counts(a["late"]), "warnings:", codes(a))
    return total(a["edges"]) != 2400 or total(a["late"])


main(test, "a log that is older than history no longer adds just its new rows", "each new row counts once")
