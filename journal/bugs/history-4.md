# history-4: a paused node retired a live source again

**Found by** a tester, as history-4.

**Showed.** `sources retire` went round a paused node, and the source came back. When the node woke, the source's leases were released again, and final windows had only unattributed flows, with no notice.

**Cause, fix and cost** are those of [backup-11](backup-11.md). A ticket also records how the source stood, so that an order whose only copy is late leaves a source that has come back.

**Test.** `TestALateCopyOfAnOrderChangesNothing` in `test/e2e`, and `TestAnOrderLeavesASourceThatCameBackOrEnded` in `internal/base/once`.
