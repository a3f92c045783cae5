# answers-9: `export` left out the callers that were rejected at a front

**Found by** a tester, as answers-9.

**Showed.** The CSV had no row for a caller that `callers` listed as failing.

**Cause.** Those rows are only under `failing`, which the export ignored.

**Fix.** They are written with the kind `front`.

**Cost.** A new value of `kind`.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.
