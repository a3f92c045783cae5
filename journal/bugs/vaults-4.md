# vaults-4: a node whose reads hung kept its leads, and finality stood still

**Found by** a tester, as vaults-4.

**Showed.** Each read of one node took 100 s, and its writes were sound. Corrections and finality stopped, and status was healthy, with no trouble.

**Cause.** Only reads that had ended [counted towards slowness](whole-1.md).

**Fix.** A read of any file counts once it has waited 5 s, by the node's own ticks. The others then take the node's leads, and status names its disk. A first fix watched [only the log's reads](hulls-5.md).

**Cost.** Each read takes a lock twice. One read of over 5 s can cost a node its leads for a minute.

**Test.** `TestAHungReadOfAnyFileCountsThoughOthersAreAnswered` in `internal/node`, and `test/known/crews/hung-read.py`, which now passes.
