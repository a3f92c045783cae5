# feeds-3: a grown log counted twice beside a lease older than history

**Found by** a tester, as feeds-3.

**Showed.** 1,625 flows were counted of 1,100.

**Cause.** A mark's only progress was the import's earliest record, so the cluster forgot it as history moved on.

**Fix.** A mark ends at its file's last flow.

**Test.** `TestEverySourceHoldsTheWatermarksUntilAllIsIn`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
