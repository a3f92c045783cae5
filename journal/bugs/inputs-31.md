# inputs-31: a batch's earliest time counted as its first flow

**Found by** a tester, as inputs-31.

**Showed.** The 50 minutes before a sender's only flow were called watched.

**Cause.** The format allows an earliest time before the first flow, and `watch.learn` took it for that flow's.

**Fix.** It decodes the first flow's time. Entries of 0.4.0 replay as before. A batch whose earliest time is before all history is still refused as `expired`.

**Cost.** Each batch's column headers are parsed once more.

**Test.** `TestARunWatchesFromItsFirstFlowAndNotItsBatchsEarliestTime` in `flowlog`.
