# backup-14: an agent's listing took back an address from another source

**Found by** a tester, as backup-14.

**Showed.** A static file had an outdated line, and the scheduler had since leased its address. After a restore the line's service was the final owner.

**Cause.** The listing was made of new acquires, which are later than the other source's.

**Fix.** It repeats the original acquire if the cluster knows the source's progress, and always for a lease that is not `until_released`. An agent's routes are still listed with a new time. That ends no other agent's route, but it does end a route without `until_released` that differed from it.

**Cost.** At a new cluster, an original acquire from before `settled_before` is reported as too late.

**Test.** `TestListingRepeatsAnAcquireThatAnotherSourceMayHaveEnded` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
