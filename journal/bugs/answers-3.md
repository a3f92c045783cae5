# answers-3: callers behind a failing relay were hit only if it was the last

**Found by** a tester, as answers-3.

**Showed.** With `web -> gw -> proxy -> checkout` and a dead proxy, `checkout` showed no trouble.

**Cause.** A question about all callers read only the relays into its callee, and the blast radius had a search of its own.

**Fix.** Every view finds its failures with `findFailures`, which reads each relay on its edges.

**Cost.** One more reading for a callee behind a chain.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.
