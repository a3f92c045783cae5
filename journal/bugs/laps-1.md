# laps-1: a loss in a run's first batch marked only its own window

**Found by** a tester, as laps-1.

**Showed.** The batch came just after its successor's first, and 30 s were final with no notice.

**Cause.** [The fix of quorums-1](quorums-1.md) had no time for a run that had reported nothing.

**Fix.** Such a run has reached its `watching_since`.

**Cost.** None.

**Test.** `TestALossInARunsFirstBatchReachesBackToItsStart` in `internal/ingest/flowlog`, which fails without the fix.
