# answers-2: the blast radius of a service that a gateway calls was empty

**Found by** a tester, as answers-2.

**Showed.** `blast auth` and `changes auth` had no word of the gateway that had begun to call it.

**Cause.** A relay counted only through the callers that stopped at its middlebox.

**Fix.** A gateway's relay that no edge goes on by is its own call. A blast radius lists the gateway, and its callers as possible; a comparison counts the pair if it is the gateway's own in both ranges.

**Cost.** A gateway with no routes is now in the radius of each of its backends.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.
