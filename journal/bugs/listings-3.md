# listings-3: a program that had closed vouched for the rest of its last window

**Found by** the generated test of [heirs-5](heirs-5.md).

**Showed.** A program closed at 47 s, a tenant left at 48 s, and the next run's listing left it out. It still owned its address until 50 s.

**Cause.** Ending moves a source's progress to the end of a window, and the listing took that for watched time. A listing whose time was before it also passed for a promise to replay.

**Fix.** A fresh run goes on from what its predecessor had stated or sent. It is told no progress, so it promises no replay.

**Cost.** If the rest of that window has settled, a lease that is left out now gives it `lease_too_late`.

**Test.** `TestNoRestartGivesATenantsTimeToWhatStoodBehindIt` and `TestAProgramThatHadClosedPromisesNoReplayByAnEarlyTime` in `internal/leases/control`.
