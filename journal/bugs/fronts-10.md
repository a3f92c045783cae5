# fronts-10: calls rejected at a gateway's front are listed only for the gateway

**Found by** a tester, as fronts-10.

**Showed.** Wrong answer, a false all-clear; documented in answers.md; an ordinary fault. The gateway has one route, and the backend's answer, radius and metrics show no victim. 7dcf193 and 0.4.0 too. Control: they fail at the gateway's address.

**Cause.** `findInFront` follows only proxies.

**Fix.** The front's route names the gateway's port, so the call is followed on by that port's route in the window of its last failure, as one that fails at the gateway's own address is.

**Cost.** One more reading for a service behind a gateway that has a front, and the gateway's edges while that has failures. The row stays the gateway's alone if the port has no route, or if the front's ports lead to different services and no raw flow shows which failed.

**Test.** `TestRejectionsAtAGatewaysFrontFollowTheRouteOfTheirPort` in `internal/query`, and `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.
