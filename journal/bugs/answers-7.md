# answers-7: unfiltered `changes` gave a late `last_failed`

**Found by** a tester, as answers-7.

**Showed.** It was 30 s late in a range of 4 hours.

**Cause.** The whole graph has no last failure, so it came from a coarse series.

**Fix.** The listed pairs are read again as edges.

**Cost.** One more reading, for ranges over 5 minutes.

**Test.** `TestTheLastFailureOfALongComparisonIsExact` in `internal/query`, which fails without the fix.
