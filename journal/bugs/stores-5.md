# stores-5: two listings at once ended a shared lease

**Found by** a tester, as stores-5.

**Showed.** While one source was listing, a second listed and left out a lease that a third held too. The lease ended.

**Cause.** What other sources had sent was marked as sound only by the listing that came first.

**Fix.** Each listing marks the acquires that a source that is not awaited has sent too.

**Cost.** None.

**Test.** `TestSecondListingAtOnceSparesALeaseThatAnotherSourceHolds` in `internal/leases/control`.
