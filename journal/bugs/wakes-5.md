# wakes-5: resending an empty batch of a former run held finality

**Found by** a tester, as wakes-5.

**Showed.** As [census-3](census-3.md), with a numbered batch that had no flows.

**Cause.** That fix went by a batch's flows, and not by its number.

**Fix.** No numbered batch shows its run to be at work beyond its latest flow. Only a heartbeat's progress does.

**Test.** `TestAFormerRunsBatchWithItsSourcesPresentProgressMakesItNoNamesake` in `internal/ingest/flowlog`.
