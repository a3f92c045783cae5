# tails-11: the log of a pod that came and went during a stop was lost

**Found by** a tester, as tails-11.

**Showed.** 200 of 400 requests counted, with no notice.

**Cause.** As [tails-10](tails-10.md).

**Fix.** [The reader proves what it reads](../following-logs.md#proof-and-no-guesses).

**Test.** `TestEachLineCountsOnceOrItsTimeHasANotice` in `agent/internal/logs`, and the script.
