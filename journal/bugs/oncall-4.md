# oncall-4: a dead service whose rare callers failed by turns never paged

**Found by** a tester, as oncall-4.

**Showed.** Each of four jobs failed every 4 minutes. Each had a series for 30 s, and no rule fired.

**Cause.** A series lasted between calls only for a caller with five failures in 5 minutes.

**Fix.** If no call has got through to the service in 5 minutes, its failures span a minute, and a row was ongoing at the last of them, each failed caller keeps its series. The rules need no change.

**Cost.** One more question for such a service between calls.

**Test.** `TestGeneratedIncidentsAreToldAsTheyHappened` in `test/e2e`, which fails without the fix.
