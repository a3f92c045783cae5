# sure-changes: regions were sure of changes that one cluster doubts

**Found by** a reading of the merge.

**Showed.** A fall was sure though a virtual IP had rejected late calls, and so was a gateway's burst.

**Cause.** Shares lacked the pairs that late or uncounted calls show, and the series of relays.

**Fix.** They have both.

**Test.** `TestARegionIsSureOfNoChangeThatOneClusterDoubts` in `internal/query`.
