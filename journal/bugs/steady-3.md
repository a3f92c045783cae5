# steady-3: the fault test demanded a notice that no cluster can give

**Found by** a tester, as steady-3. It is the test's side of [old-9](old-9.md).

**Showed.** `TestPromisesHoldThroughFaults` broke `notices` in 1 of 20 runs of 0.6.0.

**Cause.** Let a clock be 3 s slow, and request i be delayed by d(i). Let a right clock stamp the same requests 3 s earlier, with delays of 3 s + d(i). If no flow is dated after its batch's clock, the nodes get the same bytes at the same times. `notices` demanded a notice for the first, and `right-clock` forbade it for the second.

**Fix.** [The checker](../changed-tests.md#for-a-steady-ci) demands it wherever the two can be told apart, and a second spell has `clock_slow` and no excuse.
