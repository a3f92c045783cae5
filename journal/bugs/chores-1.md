# chores-1: after the upgrade, a route that went back to a former backend never held

**Found by** a tester, as chores-1.

**Showed.** Under 0.4.0 a port led to `blue` and then to `green`. After the upgrade a promised route to `blue` left it unresolved, with no notice.

**Cause.** The table took any source's first promise that equalled an earlier route with no source for an upgraded agent's restatement, and kept the route that had overridden it.

**Fix.** The agent marks the routes that it says again as `restated`, and only those keep an override. Telling them by the request's `instance` was rejected: a new agent that takes over from a program has one too.

**Cost.** A route event has one more optional field.

**Test.** `TestRouteMayGoBackToABackendThatAnEarlierReleaseStored` in `internal/leases/lease`, and `TestUpgradeSaysARouteAgainWithNoGap` in `agent/internal/ledger`.
