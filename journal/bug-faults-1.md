# faults-1: a `last` that stated less than before never ended its source

**Found by** a test: the fault test, with `-faults idle-connections`.

**Showed.** The fault test's `idle-connections` run broke `recovery` twice: its canaries end with their first statement, and nothing settled again. It came with the fix of [join-1](bug-join-1.md).

**Cause.** Such a `last` can't be told from a delayed one, and was ignored.

**Fix.** A source that has never ended, and names no run, is ended once it has been quiet for a minute after such a `last`. The fault test is unchanged.

**Cost.** If that `last` was a delayed first copy, and the sender's successor is also silent for that whole minute, the source ends early.

**Test.** `TestALastThatStatesLessEndsASourceThatThenStaysQuiet` in `internal/leases/control`, which fails without the fix.
