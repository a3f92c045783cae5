# tails-8: `copytruncate` of HAProxy's output lost lines with no notice

**Found by** a tester, as tails-8.

**Showed.** 1,371 of 1,500 requests counted.

**Cause.** The next write brought the size back, and the head was zeros again.

**Fix.** [The reader proves what it reads](../following-logs.md#proof-and-no-guesses). Zeros before a line are a loss too.

**Test.** `TestEachLineCountsOnceOrItsTimeHasANotice` in `agent/internal/logs`.
