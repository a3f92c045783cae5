# borders-15: an outage in one region took the page of a namesake in another

**Found by** a tester, as borders-15.

**Showed.** West's cart could not reach recs. East's cart died, and was put down to recs.

**Cause.** A victim's own outages were found by its name alone.

**Fix.** [A cause needs calls that link it](../lost-pages.md#4-a-cause-needs-calls-that-link-it).

**Test.** `TestAnOutageExplainsNoneOfItsVictimsNamesakeInAnotherRegion` in `internal/outage`. `TestRegionsRecordsAreJoinedAndRankedAfterTheMerge` had asserted the bug, and its victim is now in the region of its own outage.
