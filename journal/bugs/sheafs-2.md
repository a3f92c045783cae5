# sheafs-2: overlapping exports that were newest first counted calls twice under `--skip-covered`

**Found by** a tester of the fix of [loads-5](loads-5.md), as sheafs-2.

**Showed.** 290 calls were final as 295, with no notice.

**Cause.** A call's first row in its file is the flow. Across the cut that was the later row, which counted, while the row that had been imported was skipped as a witness.

**Fix.** A witness knows its flow's row. A new flow with a skipped witness is refused. Sending it as a witness was rejected, since an import's batches would then depend on what else the cluster remembers.

**Cost.** Such exports must be sorted oldest first.

**Test.** `TestNoCallCountsIfAnotherObserversRowOfItIsSkipped` in `internal/tools/importer`.
