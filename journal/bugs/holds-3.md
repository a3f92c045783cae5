# holds-3: an overtaken `last` revived an ended lease source

**Found by** a tester, as holds-3.

**Showed.** Two jobs each sent one request with `last`, out of order, and nothing settled. It came with the fix of [join-2](join-2.md).

**Cause.** The unknown run counted as a return, and its `last` as overtaken.

**Fix.** Such a request leaves a stopped source as it is.

**Cost.** None.

**Test.** `TestRunsEndInTheOrderInWhichTheyLived` in `internal/leases/control`, which fails without the fix.
