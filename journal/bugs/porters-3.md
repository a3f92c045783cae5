# porters-3: `regions set` was refused from about 270 ranges on

**Found by** a tester, as porters-3.

**Showed.** It got `too_large`, though the limit is 1,024.

**Cause.** An order's body could have 4 KB, and its lists 1,000 items. Its ticket has the ranges again.

**Fix.** An order may have 160 KB. Those over 4 KB share a room of 2.5 MB.

**Test.** `TestARegionMayHaveAsManyRangesAsTheLimitSays` in `test/e2e`.
