"""A log of two observers. An export that begins within the held calls is refused, and the refusal names a time. An export from that time is tried.
CONTROL=1: the log has one observer."""

import os
import re
import sys

sys.path.insert(0, os.environ["SRC"] + "/test/known/loads")
from rig import *


def test():
    start()
    t = hours_ago(3)
    lease_file(t - 60)
    cli("import", "leases.csv")

    def export(n, a, b):
        write(n, "time,src,dst,exporter", *(f"{ts(t + s)},10.0.0.7:{2000 + s},10.0.0.8:80,{'fw1' if CONTROL or s % 2 else 'fw2'}" for s in range(a, b)))
        return n

    cli("import", "--skip-covered", "--more", export("a.csv", 0, 200))
    named = secs(re.search(r"rows from (\S+) on", imp("--skip-covered", export("b.csv", 150, 400)).stdout)[1]) - t
    return imp("--skip-covered", export("c.csv", named, 400)).returncode


main(test, "the export that the refusal asked for is refused too", "it is taken")
