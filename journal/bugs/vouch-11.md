# vouch-11: a clock that was once ahead kept a source from ending

**Found by** a tester, as vouch-11.

**Showed.** A source with no `run` whose clock was once ahead cannot end again with `last` and `clock`, and settling waits.

**Cause**, from reading. `order.readClock` keeps the greatest clock, with no bound.

**Rejected.** Capping the clock by arrival would let in the delayed `last` of a sender whose clock is ahead, which is [join-1](join-1.md).

**Closed** with [claims](../claims.md#three-guesses-that-went-with-it).

**Test.** `TestASourceWhoseClockWasOnceAheadEndsAgain` in `internal/leases/control`.
