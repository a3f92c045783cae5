# operator-4: upgrading a Kubernetes source of 0.4.0 took away its routes for a while

**Found by** a tester, as operator-4.

**Showed.** The windows of the agent's last `--delay` were final with calls unresolved at their gateway.

**Cause.** A route with no source was ended at the source's progress, though its claim began later. For the time between, the agent said that the backend was not known.

**Fix.** It ends where its claim is first sure, if that is later. Until then the agent claims the route as possible, which the old event makes sure if it agrees.

**Tried.** The first half alone. The script still failed.

**Cost.** None.

**Test.** `TestARouteWithNoSourceStandsUntilItsClaimBegins` in `internal/leases/control`, and `TestAnUndatedRouteIsPossibleUntilTheLastChangeOfAny` in `agent/internal/ledger`.
