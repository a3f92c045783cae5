# tails-9: after a power cut the reader skipped new lines

**Found by** a tester, as tails-9.

**Showed.** 750 of 1,000 requests counted, with no notice.

**Cause.** A file with the same head was read on from the old offset.

**Fix.** [The reader proves what it reads](../following-logs.md#proof-and-no-guesses).

**Test.** `TestEachLineCountsOnceOrItsTimeHasANotice` in `agent/internal/logs`.
