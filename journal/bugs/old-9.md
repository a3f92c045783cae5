# old-9: a clock that is briefly slow may get no notice

**Found by** a fault test, as old-9. It is open for senders that neither measure their own clock, as the Go client does, nor contradict it with their flows, as the fault test's probe does.

**Showed.** Twelve requests whose clock was 3 s slow, and which were delayed by up to 0.9 s more, were final with no `clock_skew`.

**Why it stays.** A right clock behind a queue that drains gives the same offsets; see [slow clocks](../slow-clocks.md).

**Test.** Its script in `test/known` is expected to fail.
