# tails-15: of two logs that began alike, one was never read

**Found by** a tester, as tails-15.

**Showed.** 200 of 400 requests counted, with no notice.

**Cause.** An equal first kilobyte made it a copy.

**Fix.** [The reader proves what it reads](../following-logs.md#proof-and-no-guesses).

**Test.** `TestEachLineCountsOnceOrItsTimeHasANotice` in `agent/internal/logs`.
