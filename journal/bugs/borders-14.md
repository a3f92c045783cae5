# borders-14: a series lacked the region that keeps its time by the hour

**Found by** a tester, as borders-14.

**Showed.** It was partial, with none of that region's flows.

**Cause.** The asker chose the step by its own retention alone.

**Fix.** Each share of the edges says which time its region keeps only by the hour, and the series takes the coarsest step.

**Test.** `TestEveryRegionCountsTheRangeThatOneHasWidenedToHours` in `test/e2e`.
