# couriers-13: a dead canary's errors went to a sound service when its lease ended

**Found by** a tester, as couriers-13, before the change was released.

**Showed.** The canary's outage ended after 10 s, and the other service of its upstream was the root.

**Cause.** A vacant address counted as a change of hands.

**Fix.** [Only a second owner is a change of hands](../unanswered-calls.md#the-rule). Until then the errors are the last owner's.

**Test.** `TestADeadBackendKeepsItsErrorsUntilAnotherHasItsAddress`.
