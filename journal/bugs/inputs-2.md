# inputs-2: an expired lease row left an import's hold for good

**Found by** a tester, as inputs-2.

**Showed.** A table's oldest row was a lease that the cluster had, and a later one had ended before history. The import failed midway on each run, and its hold stopped the cluster's finality.

**Cause.** Only the oldest event was tried first, and a copy of a lease in force is taken at any age.

**Fix.** Every event from before history is tried, as in [inputs-1](inputs-1.md). If an earlier attempt at the same files has left a hold, the error says so and gives the commands that retire it.

**Cost.** As in inputs-1.

**Test.** `TestAnImportThatIsRefusedTouchesNoSource` in `test/e2e`.
