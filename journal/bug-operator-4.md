# operator-4: upgrading a Kubernetes source of 0.4.0 took away its routes for a while

**Found by** a tester, as operator-4.

**Showed.** The windows of the agent's last `--delay` were final with calls unresolved at their gateway.

**Cause.** A route with no source was ended at the source's progress, though its claim began later.

**Fix.** It ends where its claim begins, if that is later.

**Cost.** None.

**Test.** `TestARouteWithNoSourceStandsUntilItsClaimBegins` in `internal/leases/control`.
