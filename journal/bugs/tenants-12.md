# tenants-12: a role outlived the claim that gave it

**Found by** two testers, as tenants-12 and ledger-3.

**Showed.** A service was claimed as a proxy, and put right before anything settled. Edges through a gateway to it stayed unresolved for good.

**Cause.** The time from which a service has a role was only ever lowered, in the cluster and in `recompute`.

**Fix.** A role begins when a revision with it is first possible and counts. When the revision that gave that time is replaced in time, it is worked out again from memory.

**Cost.** Such a correction reads all the records in memory once. A role that 0.5.0 kept in this way stays.

**Test.** `TestARoleThatIsTakenBackInTimeLeavesNoTrace` in `internal/leases/lease`, and `TestAReplacedClaimLeavesNoRole` in `internal/tools/recompute`.

**What is left** shows in `test/known/gaps/owners.py kept-role`, which is expected to fail.
