# vaults-4: a node whose reads hung kept its leads, and finality stood still

**Found by** a tester, as vaults-4.

**Showed.** Each read of one node took 100 s, and its writes were sound. Corrections and finality stopped, and status was healthy, with no trouble.

**Cause.** Only reads that had ended [counted towards slowness](bug-whole-1.md).

**Fix.** Once the disk has answered none of the log's waiting reads for 2 s, that whole time counts. The others then take the node's leads, and status names its disk.

**Cost.** One read of over 2 s can cost a node its leads for a minute. Reads of other files are still not timed, so a hang shows only once the log is read too.

**Test.** `TestAReadThatHangsCountsWhileNoOtherIsAnswered` in `internal/cluster/wal`, and `test/known/crews/hung-read.py`, which now passes.
