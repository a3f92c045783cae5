# quorums-5: a report of lost flows under a given-up `seq` was dropped

**Found by** a tester, as quorums-5.

**Showed.** It got 200 `duplicate`, and the final windows had no notice.

**Cause.** Only a batch with flows could take a vacant `seq`.

**Fix.** One with `lost` can too.

**Cost.** None.

**Test.** `TestALossIsNotedOnceUnderASeqThatWasGivenUp` in `internal/ingest/flowlog`, which fails without the fix.
