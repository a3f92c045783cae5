# audit-1: an acquire that was waiting at a restore counted as listed

**Found by** a tester, as audit-1.

**Showed.** A late acquire, whose release the old cluster had taken, reached the restored one with the old `cluster_id`. Its dead workload kept the address for good.

**Cause.** Every request of a stale source counted as part of its listing, even the one that made it stale.

**Fix.** A request that names another cluster is no part of a listing. Its events are stored, and end unless they are listed.

**Cost.** It caused [relists-1](bug-relists-1.md). Such an acquire still holds if it comes after the listing, or with no `cluster_id`: a late acquire of a lease that does hold is the same request.

**Test.** `TestARequestThatWasMeantForTheOldClusterIsNoPartOfAListing` in `internal/leases/control`.
