# vouch-11: open

**Found by** a tester, as vouch-11.

**Showed.** A source with no `run` whose clock was once ahead cannot end again with `last` and `clock`, and settling waits.

**Cause**, from reading. `order.readClock` keeps the greatest clock, with no bound.

**Open.** No fix was tried. Capping the clock by arrival would let in the delayed `last` of a sender whose clock is ahead, which is [join-1](bug-join-1.md).

**Test.** `test/known/vouch/clock-once-ahead.py`, which is expected to fail.
