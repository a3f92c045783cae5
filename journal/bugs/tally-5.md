# tally-5: a page resolved as a lease source was passed over

**Found by** four testers, as tally-5, klaxons-8, deeds-11 and stewards-10.

**Showed.** A dead service paged until its lease source was passed over. Then no fresh scrape had the page.

**Cause.** The judge skipped parked rows, and took their windows for watched and empty.

**Fix.** Parked rows count as those of an open window do. [The rule](../lost-pages.md#3-losing-sight-is-no-evidence) has the cost.

**Test.** `TestParkedCallsCountAsThoseOfAnOpenWindow` in `internal/outage`, and `TestAPageComesStaysAndGoesThroughSeveralFaults` in `internal/outage/observe`.
