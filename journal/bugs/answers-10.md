# answers-10: the breakdown of calls into a middlebox left out those that passed through

**Found by** a tester, as answers-10.

**Showed.** It was "1 of 1" where the edges had 181 flows.

**Cause.** If any edge ended at the middlebox, only such edges' hops were read.

**Fix.** A shard's `Sources` has the hops that pass through too.

**Cost.** None.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.
