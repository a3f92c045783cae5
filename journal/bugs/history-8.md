# history-8: while a seq was missing, one `blind` or `lost` marked every window back to it

**Found by** a tester, as history-8.

**Showed.** Seq 2 of 24 was missing, and only seq 24 said `blind`. It marked 24 windows in place of 2.

**Cause.** In a run with a gap, a report went back to the last unbroken batch, in case it had been overtaken.

**Fix.** It goes back to the nearest stored batch before it, or to the run's `watching_since` if there is none.

**Cost.** None.

**Test.** `TestAReportOfMissedFlowsReachesBackOnlyToTheBatchBeforeIt` in `internal/ingest/flowlog`.
