# cellars-2: with only logs, a window with no line ended every outage

**Found by** a tester, as cellars-2.

**Showed.** Every request failed for 130 s, with a line each 15 s. No scrape had a page.

**Cause.** A log makes no time watched, and unwatched time with no rows was taken for the end of all sources.

**Fix.** An end must be on record, and errors are in sight while any source is at work. [The rule](../lost-pages.md#3-losing-sight-is-no-evidence) has the cost.

**Test.** `TestSourcesHaveEndedOnlyIfThatIsOnRecord` and `TestAPageComesStaysAndGoesThroughSeveralFaults` in `internal/outage/observe`.
