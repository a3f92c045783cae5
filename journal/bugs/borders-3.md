# borders-3: calls to a range lost their names when its region gave it up

**Found by** a tester, as borders-3.

**Showed.** Calls to a drained range became final as `internet`, with no notice.

**Cause.** The follower ended the range's claims at its own progress, and the region no longer exported them.

**Fix.** Rule 1 of [what a copy carries](../what-a-copy-carries.md).

**Test.** `TestCallsKeepTheirNamesWhenRegionsTradeRanges` in `test/e2e`.
