# mark-renamed: an interrupted import's mark holds finality for good

**Found by** a tester's reading.

**Showed.** In a test, the first mark was still open after the import was finished.

**Cause.** A mark samples only batches within history, so its name changes when history moves on between two runs.

**Fix.** An import holds and ends every mark that the cluster has under its files' IDs.

**Cost.** None.

**Test.** `TestAMarkIsEndedThoughHistoryHasMovedOn`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
