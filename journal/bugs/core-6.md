# core-6: a restarted node took a slow clock for the cluster's

**Found by** a tester, as core-6.

**Showed.** With one node down and one 1.5 s slow, the third came back 1.5 s slow, and right senders got `clock_skew`.

**Cause.** Of two clocks that bound the median, it took the lesser.

**Fix.** Within those bounds it keeps the clock that it has, or takes a peer's word for the cluster's.

**Cost.** None.

**Test.** `TestWithAVoterDownARestartedNodeKeepsTheClustersClock` in `internal/cluster/clock`, which fails without the fix.
