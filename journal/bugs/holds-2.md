# holds-2: a run's delayed `last` ended its successor

**Found by** a tester, as holds-2.

**Showed.** The source was `ended` while its next run sent, and the previous tenant became final.

**Cause.** Later runs were looked for only if the `last` stated nothing new.

**Fix.** They always are.

**Cost.** See [holds-4](holds-4.md), which this makes a little wider.

**Test.** `TestRunsEndInTheOrderInWhichTheyLived` in `internal/leases/control`, which fails without the fix.
