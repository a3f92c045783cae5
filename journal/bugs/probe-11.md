# probe-11: a call that was resent went to its backend's previous tenant

**Found by** a tester, as probe-11.

**Showed.** A Service dropped two SYNs, and then got a pod on a recycled address. The good call was final on the service that had the address before.

**Cause.** The callee came from the last SYN, and the time from the first.

**Fix.** A call has the time of the SYN that named its callee, or that was answered. Its 3 s still count from the first.

**Cost.** None.

**Test.** `TestCallHasTheTimeOfTheSYNThatFoundItsCallee`.
