# porters-2: a region that returned after some hours killed nodes of both regions

**Found by** a tester, as porters-2.

**Showed.** East was away while west's 20,000 addresses changed hands 80 times each. Within 33 s of its return, three of the six nodes of 1 GiB were dead.

**Cause.** A page was 20,000 addresses, with all their tenures since the cut began.

**Fix.** [Pages go by what they hold, and a long backlog comes in slices of time](../pages-of-leases.md).

**Tests.** `TestARegionThatReturnsGetsSmallPagesAndSettlesAsItGoes` and `TestNoBoundOnPagesChangesACopy` in `internal/region`.
