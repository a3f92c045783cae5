# lists-1: an agent's listing ended another source's route

**Found by** a tester, as lists-1.

**Showed.** A route that was sent by hand disagreed with the agent's. After a restore the agent's outdated backend was final.

**Cause.** The listing gave the route a new time, and any later event ends a plain route.

**Fix.** The listing repeats the first event, as in [pods-2](pods-2.md).

**Cost.** None. A source that was retired, renamed or lost its directory, or is started at a map that does not know it, makes new events. Those end a plain route, as a new source's do.

**Why the rest stays.** Repeating the plain route whenever a source says its own again, as [lists-6](lists-6.md) does once at an upgrade, mended the retired source's case. But the result then depends on the order of arrival and differs from a recomputation, which `TestRoutesOfSeveralSourcesMatchTheModel` showed, and a rename's removal still ends the route. A sound fix changes what ends a plain route, for the table, its pruning and the recomputation alike. Dating the retired source's new event just after its first would spare the other route, but was not tried: it would be too late, and put `lease_too_late` on all history since. A route that is sent with `until_released` is not affected.

**Test.** `TestListingRepeatsEachRoutesOwnEvent`. Each fails without the fix.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.
