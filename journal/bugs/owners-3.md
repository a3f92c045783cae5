# owners-3: `last` in a heartbeat did not wait for a missing seq

**Found by** a tester, as owners-3.

**Showed.** Seqs 1 and 3 came, and then a heartbeat with `last`. Seq 2's window was final at once, with no notice. Another tester found it as history-9.

**Cause.** Only a `last` in a numbered batch looked for gaps.

**Fix.** Every `last` sets the source's `Ending`, which takes effect when no run has a gap. A request that shows the sender to have gone on takes it back.

**Cost.** None.

**Test.** `TestALastInAHeartbeatWaitsForAMissingSeq` in `internal/ingest/flowlog`.
