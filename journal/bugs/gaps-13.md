# gaps-13: a source that was retired as it came back was never asked to list

**Found by** a tester, as gaps-13, in the fix of [spools-3](spools-3.md).

**Showed.** A program closed, crashed at its next start, and was retired. Its successor never got `MustList`, and its `until_released` leases were gone for good.

**Cause.** Such a source has no progress, and so passed for a name that only imports have used.

**Fix.** A source that has had runs is not taken for one.

**Cost.** None.

**Test.** `TestAfterARestartASourceThatWasRetiredAsItCameBackMustList` in `internal/leases/control`.
