# borders-20: a restore took back a range

**Found by** a tester, as borders-20.

**Showed.** Calls to a range that was gained since the backup became final as `internet`, with no warning.

**Cause.** The follower took the restored cluster's ranges as any change.

**Fix.** Rule 1 of [what a copy carries](../what-a-copy-carries.md).

**Test.** `TestARestoreTakesNoRangeFromARegionAndAnOrderDoes` in `test/e2e`.
