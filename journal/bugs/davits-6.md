# davits-6: a slow run was refused for as long again as its node had been paused

**Found by** a tester of [the second fix of relists-5](relists-5.md#two-different-requests-with-one-clock), as davits-6. That fix caused it.

**Showed.** After a pause of 40 s, a restarted lease sender whose clock was 5 s slow got 503 for 40 s, in place of 3.

**Cause.** For that long a node puts a mark in the place of a slow clock. The sender stated more in each request, so none was a retry, and no clock moved on.

**Fix.** Two requests with the mark prove a run, whatever they state, as they did before.

**Cost.** Two such requests of a dead run bring its source back. So do two with one clock that differ only in `now` or their events, which the tester also showed. The README lists both under relists-5.

**Test.** `TestASlowRunGetsThroughANodeThatHasStalledWhateverItStates` in `internal/leases/control`, which fails without the fix. It replaces the opposite case of `TestOneClockMakesNoRetryOfADeadRunsNextRequest`.
