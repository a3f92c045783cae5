# tails-10: a generation that came and went in a stall was lost

**Found by** a tester, as tails-10.

**Showed.** 200 of 300 requests counted, with no notice.

**Cause.** Only a file that had a cursor could be missed.

**Fix.** [The reader proves what it reads](../following-logs.md#proof-and-no-guesses).

**Test.** `TestEachLineCountsOnceOrItsTimeHasANotice` in `agent/internal/logs`.
