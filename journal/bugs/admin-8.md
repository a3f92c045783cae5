# admin-8: `recompute --to` reported false differences in history that is kept by the hour

**Found by** a tester, as admin-8.

**Showed.** A file with all flows of its half hour, 3 days old, gave "recomputed 360, found 720".

**Cause.** It was compared with the whole hour.

**Fix.** An hour that reaches past the files, and has more flows than they do, is counted as not compared. With as many or fewer it is still compared.

**Cost.** A doubled count in such an hour is not reported as a difference. If nothing else was compared, the command still fails, and says why.

**Test.** `TestPartOfAnHourThatIsKeptWholeIsNoDifference` in `internal/tools/recompute`.
