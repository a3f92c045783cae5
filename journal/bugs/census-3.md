# census-3: resending a former run's batch held finality for 5 minutes

**Found by** a tester, as census-3.

**Showed.** A restarted sender sent one batch of its old run again, with its present `complete_before`, as the manual allows. No window became final for 302 s, and then windows got `sources_silent`.

**Cause.** That progress was taken to show that the old run was still at work, and so the two runs for clones. Each clone holds its own windows.

**Fix.** From cluster version 9 on, a batch with flows shows its run to be at work only up to its latest flow. Progress is its source's, and any run may put it there.

It has the symptom of two earlier fault runs in which a probe's progress stood still. It is not shown to be their cause.

**Test.** `TestAFormerRunsBatchWithItsSourcesPresentProgressMakesItNoNamesake` in `internal/ingest/flowlog`.
