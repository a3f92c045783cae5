# A long range put one port's callers behind another's outage

**Found by** a tester, as wires-6 of a second series with that name. Release 0.5.0 did not name the wrong caller.

**Showed.** One port between two gateways was refused for 90 s. Over an hour, the callers of a healthy port "were hit".

**Cause.** The range diluted the port's failures, so the row was of the whole relay, and every edge on that was behind it.

**Fix.** Nobody is behind such a row whose route had flows and no failure.

**Left.** If the port is quiet, its brief outage has no row in a long range. A healthy port with a stray failure is still behind the row. Both need ended outages to be sought by route.

**Cost.** None.

**Test.** `TestALongRangePutsNobodyBehindTheOutageOfAnotherPort` in `test/e2e`, which fails without the fix.
