# answers-4: a pattern left out the callers that were rejected at a front

**Found by** a tester, as answers-4.

**Showed.** `shop/*` lacked the failing caller that `shop/checkout` had.

**Cause.** Fronts were looked up only for one callee.

**Fix.** They are looked up for each service that is asked about.

**Cost.** A lookup for each member of a pattern.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.
