# fuzz-2: a shard's answer with a window before 1970 did not survive a round trip

**Found by** `FuzzDecodePart`, in a run on the work that was set aside, and again on 0.5.0's decoder after 8 minutes. The second input is in the corpus.

**Cause.** Rows give their windows as distances from the list's newest, which the writer never takes to be negative. The reader took any.

**Fix.** From [that work](../set-aside.md): such a row is malformed. No node writes one.

**Cost.** None.

**Test.** `TestARowFromBeforeAllTimeIsMalformed` in `internal/count/shard`.
