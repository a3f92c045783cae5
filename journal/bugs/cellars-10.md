# cellars-10: leases export lacked the start of the first hour of history

**Found by** a tester, as cellars-10.

**Showed.** With retention beginning at half past, `recompute --claims` had the first half hour's flows as unattributed.

**Cause.** Answers keep that whole hour, and the export began at the instant of retention.

**Fix.** An export has every owner that a count in its range can rest on. It begins an hour before the range, as a request may have ([wardens-9](wardens-9.md)), and is cut an hour before the first hour that answers keep. The lease table already kept those two hours.

**Cost.** An export has one more hour of leases.

**Test.** `TestARecordHasEveryOwnerThatARecomputationNeeds` in `internal/region`, and its script.
