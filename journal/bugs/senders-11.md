# senders-11: one loss in a long backlog got the probe passed over as it drained

**Found by** a tester, as senders-11.

**Showed.** 6,850 of 24,000 flows counted, and the rest were late.

**Cause.** That of [probe-21](probe-21.md): a batch that reported a loss held progress at zero. That fix left the batches of an earlier run's spool.

**Fix.** Those hold it at the progress in their spool file.

**Cost.** None.

**Test.** `TestALossInAnEarlierRunsSpoolHoldsOnlyItsOwnTime` in `client`, which fails without the fix.
