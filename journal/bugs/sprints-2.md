# sprints-2: an idle namesake's empty batches closed windows past a busy probe

**Found by** a tester, as sprints-2.

**Showed.** Two runs shared a name. While the busy one was cut off, windows became final, and 190 of its 350 flows came late.

**Cause.** The first fix of [wakes-5](wakes-5.md) took no numbered batch's progress for a sign of its run, so the idle one was no namesake.

**Fix.** Only an earlier run's repeat, or its first new batch since a later run began, is discounted. A sender that resends several new empty batches can still hold finality, which loses nothing.

**Test.** `TestAnIdleRunThatNumbersItsEmptyBatchesIsANamesake` in `internal/ingest/flowlog`.
