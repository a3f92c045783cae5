# senders-5: unreadable spool files held up every other batch

**Found by** a tester, as senders-5.

**Showed.** After the spool's disk failed, the batches in memory were never sent, and progress stood still.

**Cause.** Each sender retried its file for ever.

**Fix.** Such a batch is kept as a refused one is, and frees its sender. After a minute its flows are reported as lost. The file stays, for the next start.

**Cost.** Progress waits for that minute.

**Test.** `TestUnreadableFilesHoldUpNoOtherBatch` in `client`, which fails without the fix.
