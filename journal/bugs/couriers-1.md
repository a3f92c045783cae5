# couriers-1: a map that was started during an outage paged the gateway

**Found by** a tester, as couriers-1, before the change was released.

**Showed.** The dead backend had no callers.

**Cause.** The reader learnt an answer from before the first lease, and the join took no owner then and one now for a change of hands.

**Fix.** [Only a second owner is a change of hands](../unanswered-calls.md#the-rule).

**Test.** `TestADeadBackendKeepsItsErrorsUntilAnotherHasItsAddress`.
