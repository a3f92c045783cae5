# tails-14: a generation that was unpacked again was read again

**Found by** a tester, as tails-14.

**Showed.** 826 of 600 requests counted.

**Cause.** A file with a new time and no cursor was all new.

**Fix.** [The reader proves what it reads](../following-logs.md#proof-and-no-guesses).

**Test.** `TestEachLineCountsOnceOrItsTimeHasANotice` in `agent/internal/logs`.
