# clients-8: one expired flow got its whole batch refused

**Found by** a tester, as clients-8.

**Showed.** A new probe added 1,000 current flows and one of 40 days ago. All 1,001 were refused as `expired`, for good.

**Cause.** Strays were told by the probe's stated progress, and there is none in the first batch of a run, or in a probe that never calls `Advance`.

**Fix.** A batch is also divided wherever its flows leave a gap of over an hour that is longer than all that follows it. The older part takes the lower `seq`, or inferred progress would pass it. A plain limit on a batch's span was rejected, since it would cut a sparse replay into thousands of batches.

**Cost.** Two passes over a batch's times in the probe. The client does not know where history starts, so a replay whose flows run evenly across that line is still refused as one batch, kept, and reported by `Flush`.

**Test.** `TestAnExpiredFlowTakesNoneWithItBeforeProgressIsStated` in `client`. Without the fix, 4 flows are refused in place of 1.
