# verdicts-11: a service with a route and no role lost its own failures

**Found by** a tester, as verdicts-11. It came with 666e5d54, which fixed [fronts-2](fronts-2.md) and others.

**Showed.** A false all-clear, where good calls are seen to end at a front. With a route to itself, a service's good flows counted twice.

**Cause.** The backend's flows were added to the row, and the verdict deleted the question's own.

**Fix.** The own row stays, as in [verdicts-6](verdicts-6.md). A route to itself makes no front.

**Cost.** If the sum is failing too, the row has the backend's flows among its own.

**Test.** `TestAQuestionKeepsItsOwnRowAtAFront` and `TestARouteToItselfMakesNoFront` in `internal/query`.

**Since 0.5.0** [rejected calls have targets](../targets-of-rejected-calls.md). The fix and the tests above describe the code before that.
