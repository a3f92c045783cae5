# verdicts-8: after an hour, rejections at a gateway's front left its backend

**Found by** a tester, as verdicts-8. 0.4.0 has it too.

**Showed.** A false all-clear (A15). web had been rejected at gw's front for 75 minutes. gw's route held, but orders had no row and no victim.

**Cause.** Gateways were found only by their relays, in the range or the hour before.

**Fix.** They are also found by their routes, through any number of gateways, at every depth of a blast radius.

**Cost.** A question about a backend also reads the fronts of idle gateways that have a route to it.

**Test.** `TestAGatewayThatHasRelayedNothingIsFollowedByItsRoute` in `internal/query`.

**Since 0.5.0** [rejected calls have targets](../targets-of-rejected-calls.md). That closed this bug.
