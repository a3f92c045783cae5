# sprints-1: a probe that died as an outage was repaired spoilt its final record

**Found by** a tester, as sprints-1.

**Showed.** The page stayed until the probe was retired, 25 minutes later. The outage was then final with an end 5 minutes late, and the calls of that time.

**Cause.** The fix of [gongs-6](gongs-6.md) holds such an outage, and its end was then sought in the members' last 120 cells.

**Fix.** An outage notes how it would end as it goes out of sight, and ends so, as `not_seen_to_recover`, unless it is seen to fail again.

**Cost.** The page still stays, and that is listed. Nothing records which probe reported which calls, so its calls are those of gongs-6, and a bound on the hold would lose that page.

**Test.** `TestACallersMachinesThatWereServedAllAlongEndNoOutageWhoseProbeIsMissing` in `internal/outage`.
