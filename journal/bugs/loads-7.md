# loads-7: after a restore from a backup that was taken during an import, the grown log is refused

**Found by** a tester, as loads-7.

**Showed.** After a restore from a backup that was taken during a grown log's import, the log was refused and the open import held finality. Of 500,065 rows, 60 were in.

**Cause.** The backup drops the finished import whose last window was open. The open one's digest is chained to that.

**Fix.** The open import is found by its [origin](../import-origins.md), and the rows of the dropped one are new.

**Cost.** None. As after any restore, the dropped import's rows of final windows are also listed as late.

**Test.** `TestAGrowingLogCountsOnceThroughInterruptionsExpiryAndRestores` in `internal/tools/importer`.
