# faults-1: a `last` that stated less than before never ended its source

**Found by** a test: the fault test, with `-faults idle-connections`.

**Showed.** The fault test's `idle-connections` run broke `recovery` twice: its canaries end with their first statement, and nothing settled again. It came with the fix of [join-1](join-1.md).

**Cause.** Such a `last` can't be told from a delayed one, and was ignored.

**Fix.** A source that has never ended, and names no run, is ended once it has been quiet for a minute after such a `last`. The fault test is unchanged.

**Cost.** If that `last` was a delayed first copy, and the sender's successor is also silent for that whole minute, the source ends early.

**Test.** `TestALastThatStatesLessEndsASourceThatThenStaysQuiet` in `internal/leases/control`, which fails without the fix.

**Since 0.5.1.** A tester showed that cost on 0.5.0: windows settled on a previous tenant. Such a `last` now gets 503, and starts its minute only if its `clock` is in time, or it comes again at least 3 s later with no other request between. Nobody sends a delayed one again. Refusing it for good would have kept senders that follow 0.5.0's manual from ever ending. A sender that does not retry a 503 now leaves its source active. Two delayed copies that arrive over 3 s apart are still the same requests as a live sender's. The test is `TestADelayedLastThatStatesLessNeverEndsASource`.
