# rolls-4: a restore turned a stopped probe into an outage

**Found by** a tester, as rolls-4.

**Showed.** A gateway's probe had ended 20 minutes before a backup. After the restore its callers were hit, and its backend paged.

**Cause.** A backup has no flow sources, so no probe seemed to have stopped.

**Fix.** A silence that began before a restore gets only the warning, as one does that is older than the list of sources.

**Cost.** A real outage from before a restore no longer pages, if its middlebox has no flows at all.

**Test.** `TestARestoreExcusesOnlyARelayThatStoppedWithIt` in `internal/query` has its case, and now wants the page.

**Undone** for [stewards-2](stewards-2.md). A backup now has the judge's state, with the excuses of the windows that it had judged.
