# cellars-7: an unreadable lease archive was stored as a wrong cause

**Found by** a tester, as cellars-7.

**Showed.** A range's outage was final as caused by db, since its lease could not be read as a backlog was judged.

**Cause.** The error was dropped.

**Fix.** Such windows are judged as settled, so pages go on and nothing is stored until the file is repaired. Failing the read would have stopped all pages.

**Test.** `TestNoWindowIsJudgedAsFinalWhileItsLeasesCannotBeRead` in `internal/outage/observe`.
