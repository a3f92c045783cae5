# borders-12: raw flows left their region

**Found by** a tester, as borders-12.

**Showed.** `explain` in east gave the time, addresses and ports of a flow that only west took.

**Cause.** Shares had samples.

**Fix.** A share for another region has none, and `samples_missing` says where to ask. Counts by address or workload still cross. Rewording the promise would have misled whoever chose regions to keep data at home. The cost is a second question, to the region that has the flows.

**Test.** `TestEveryRegionAnswersWithTheSumOfAllRegionsRecomputations` in `test/e2e`. It used to want samples of several regions.
