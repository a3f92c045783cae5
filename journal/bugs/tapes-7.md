# tapes-7: a delayed batch that had been given up brought back an ended source

**Found by** a tester, as tapes-7. Release 0.5.0 refused such a batch.

**Showed.** A sender gave up `seq` 2, and ended with `last` in a heartbeat. The real 2 then came. Finality waited for `silence`, and later windows got `sources_silent`.

**Cause.** A batch under a vacant `seq` counts as a first copy, and a first copy brings a source back unless stated progress shows that it was delayed.

**Fix.** Its `seq` was given up before the end, so it was delayed, whatever its times. It counts, and the source stays ended.

**Cost.** None.

**Test.** `TestABatchThatWasGivenUpBringsBackNoSource` in `internal/ingest/flowlog`.
