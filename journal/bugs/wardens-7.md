# wardens-7: two unrelated outages paged as their region

**Found by** a tester, as wardens-7, before the change was released.

**Showed.** East's calls to one of west's services failed, and another died in the same 20 s. Six more there were well. The only page was `(region west)`, which has no team.

**Cause.** A place is not blamed if as many services are well there, but one member that saw none was enough to blame it. East called nothing else in west, so it saw none. That took missing rows for evidence.

**Fix.** The region that saw most services well decides.

**Test.** `TestARegionThatCallsLittleInAnotherDoesNotBlameThat` in `internal/outage`.
