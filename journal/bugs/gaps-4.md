# gaps-4: a program with `Resumes` never heard of a retirement

**Found by** a tester, as gaps-4.

**Showed.** Its `until_released` leases were gone for good.

**Cause.** A new process knows of no promise that its predecessor made.

**Fix.** With `Resumes`, any retirement that it has not seen makes `MustList` true.

**Cost.** Once its source has been retired, it listed at each start, until [gaps-15](gaps-15.md).

**Test.** `TestAfterARestartAProgramThatResumesHearsOfARetirement` in `internal/leases/control`.
