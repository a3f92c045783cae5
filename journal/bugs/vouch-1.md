# vouch-1: a rival outlived its lease

**Found by** a tester, as vouch-1, in checking the fix of backup-2, which caused it.

**Showed.** A listing ended a workload that an import had promised too, and every later tenant was `two_claims`.

**Cause.** The releases of `releaseStale` lifted no rival.

**Fix.** They lift rivals as any release does.

**Cost.** Each address that a listing releases is read once more.

**Test.** `TestAListingThatEndsALeaseEndsItsRival` in `internal/leases/control`.
