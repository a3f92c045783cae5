# moors-3: a retirement before a restart's listing gave its unsent time to a range

**Found by** a tester, as moors-3.

**Showed.** The program had sent once, was retired, and then listed.

**Cause.** Retiring it ended the wait for that listing, and with it the record of the restart.

**Fix.** That record outlasts the retirement.

**Cost.** That of any [restart](listings-1.md).

**Test.** `TestARetirementBeforeARestartsListingLeavesItsTimeUnsent` in `internal/leases/control`.
