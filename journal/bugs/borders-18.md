# borders-18: two regions that traded ranges were left out by a third

**Found by** a tester, as borders-18.

**Showed.** Its answers stayed partial, and both copies stood still.

**Cause.** Each one's new ranges were checked whole against the other's old ones.

**Fix.** While they overlap, the follower records what its peer has given up.

**Test.** `TestCallsKeepTheirNamesWhenRegionsTradeRanges` in `test/e2e`.
