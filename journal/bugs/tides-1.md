# tides-1: a restarted program that listed first lost an acknowledged lease

**Found by** a tester, as tides-1.

**Showed.** The lease began after the time of the `List`, which left it out. It had no owner for good.

**Cause.** Only a fresh run that had to be asked for its listing counted as a restart, so [gaps-11](gaps-11.md)'s second listing was never asked for.

**Fix.** One that lists unasked counts too.

**Cost.** Such a program may be asked to list twice.

**Test.** `TestAListThatComesFirstAfterARestartDecidesNothingFromAfterItsTime` in `internal/leases/control`.
