# strain-2: one import request stopped the control log

**Found by** a tester, as strain-2.

**Showed.** 25,000 imports were begun in one feed, and as many of the same time in another. No node took a heartbeat for over a minute.

**Cause.** Each new import was compared with every other of that time, in any feed.

**Fix.** The feed's imports are sorted once, by network, and each new one is a binary search. The same requests are refused, though a refusal may name another of the imports that overlap.

**Cost.** None.

**Test.** `TestBeginningImportsCostsNoMoreBesideManyOthers` and `TestACoverageFindsWhatComparingEachPairDoes` in `internal/leases/imports`.
