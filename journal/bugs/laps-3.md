# laps-3: a loss under a given-up `seq` marked too little

**Found by** a tester, as laps-3.

**Showed.** Batch 2 was given up, 3 came, and then the real 2 with `lost`. The windows since batch 1 had no notice.

**Cause.** A vacant `seq` is no gap, so nothing kept the time of the batch before it.

**Fix.** A vacancy keeps how far its run had got, so its batch marks what it would have marked in its turn.

**Cost.** 9 bytes for each range of vacant `seq`s in a snapshot. A range shares its earliest time.

**Test.** `TestALossUnderAGivenUpSeqReachesBackToTheBatchBeforeIt` in `internal/ingest/flowlog`, which fails without the fix.
