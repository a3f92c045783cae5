# answers-8: a front's failures were charged to a former backend

**Found by** a tester, as answers-8.

**Showed.** `blue` had a failing caller two minutes after the route had left it.

**Cause.** A route that held at any time in the range counted for all of it.

**Fix.** A front is read only in the whole windows in which its route held.

**Cost.** One reading for each such stretch. The window in which a route changes is listed only at the front itself.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.
