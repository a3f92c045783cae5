# tails-12: a file that a link pointed to only during a stop was lost

**Found by** a tester, as tails-12.

**Showed.** 200 of 300 requests counted, with no notice.

**Cause.** As [tails-10](tails-10.md).

**Fix.** [The reader proves what it reads](../following-logs.md#proof-and-no-guesses). The middle file is not read, since nothing says that the link named it.

**Test.** `TestLinkThatMovesWhileItIsNotFollowedIsReported` in `agent/internal/logs`.
