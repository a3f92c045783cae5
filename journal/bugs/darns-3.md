# darns-3: an agent with a new name took its unwatched time for lost

**Found by** a tester, as darns-3.

**Showed.** A file was edited in the stop for a rename. All the map's ranges and lines lost their open time. It was in no release.

**Cause.** Since [moors-8](moors-8.md) it states an empty `forgotten` at the first instant, which passed for more than a new source's progress.

**Fix.** That instant is never beyond a progress.

**Cost.** None.

**Test.** `TestANewSourceThatHasForgottenNothingLosesNoUnwatchedTime` in `internal/leases/control`.
