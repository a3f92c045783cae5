# pods-7: a first start took cubic time over finished pods

**Found by** a tester, as pods-7.

**Showed.** With 6,000 finished pods on 6 addresses, a new source had sent nothing after 120 s.

**Cause.** `book.revise` walked every instant of an address for each of its tenancies, and each step scanned them all.

**Fix.** A tenancy is revised only over its own time, among the tenancies that share some of that. One whose time is settled is passed over.

**Cost.** None. The first round still compares each pair of an address's tenancies once.

**Test.** `TestThousandsOfFinishedPodsAtOneAddressAreClaimedAtOnce` in `agent/internal/ledger`. Without the fix it had not ended after 40 s.
