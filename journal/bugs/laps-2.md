# laps-2: a namesake's missing batch got no notice

**Found by** a tester, as laps-2.

**Showed.** Of two senders with one name, one lost a batch of 28 s. Those windows were final with no notice.

**Cause.** The batch's time was taken to begin at the whole source's progress, which was the other run's. A run that had said `last` also passed for having sent all up to its newest flow.

**Fix.** Both go by the run's own progress while it lacks a batch. A new gap starts its wait again, as it does a source's, and windows that close without it are marked even if it has ended.

**Cost.** Such a run holds its windows for up to `silence` from the gap.

**Test.** `TestNoWindowOfANamesakesMissingBatchClosesWithoutANotice` in `internal/ingest/flowlog`, which fails without the fix.
