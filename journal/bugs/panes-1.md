# panes-1: a dead service was below mild outages

**Found by** a tester, as panes-1.

**Showed.** With 13 later outages of 7%, a total one was off the first screen.

**Cause.** Ongoing outages were ordered by their start.

**Fix.** Among roots of one severity, the one with more quarters of its calls failing now comes first. Quarters keep rows from trading places at each refresh. A phone shows the share too.

**Test.** `TestADeadServiceComesBeforeLaterAndMilderOutages` in `internal/query`.
