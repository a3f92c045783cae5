# owners-4: a new run took inferred progress past a missing seq

**Found by** a tester, as owners-4.

**Showed.** Seqs 1 and 3 of one run came, and then a later run. Seq 2 came seconds later, and was late, with no notice.

**Cause.** Each run was judged alone, and the source kept the greatest result.

**Fix.** Inferred progress stops at the first missing `seq` of any run, and `last` waits for all of them. A gap in a later run holds nothing before that run's `watching_since`, so an earlier run's spool still moves progress as it drains.

**Cost.** A run that died with a gap holds its source for `silence`, as the same gap in the present run does.

**Test.** `TestANewRunWaitsForTheMissingSeqOfAnEarlierOne` and `TestProgressWaitsForAllThatASoundProbeOwesAndThenMoves`, which generates histories with delays, repeats, restarts and retirements, in `internal/ingest/flowlog`.
