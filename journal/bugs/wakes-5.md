# wakes-5: resending an empty batch of a former run held finality

**Found by** a tester, as wakes-5.

**Showed.** As [census-3](census-3.md), with a numbered batch that had no flows.

**Cause.** That fix went by a batch's flows, and not by its number.

**Fix.** An earlier run's empty batch does not show it to be at work, if that is a repeat or its first since a later run began. Discounting all lost flows; see [sprints-2](sprints-2.md).

**Test.** `TestAFormerRunsBatchWithItsSourcesPresentProgressMakesItNoNamesake` in `internal/ingest/flowlog`.
