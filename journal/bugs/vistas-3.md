# vistas-3: a row's recent counts depended on the question

**Found by** a tester, as vistas-3.

**Showed.** The whole graph said 10 of 40. A question about the front said 10 of 10, and one about a proxy 0 of 0.

**Cause.** Such a question picks the victim by a stop on its way, and did not read the pair that has its counts.

**Fix.** It reads that pair too.

**Test.** `TestARowHasTheSameRecentCountsWhicheverStopIsAskedAbout` in `internal/query`.
