# gongs-2: a victim that joined a burst of exempt failures never paged

**Found by** a tester, as gongs-2. The rules of [No page is lost](../lost-pages.md) brought it.

**Showed.** An expected load test failed for 20 s. From 48 s after its start, a caller with 29% of the calls failed for 9 minutes, and that was a warning.

**Cause.** The outage kept the stretch with the most failures, whoever's they were, and the ranking then left out the exempt ones. In the same way, a later exempt burst took the page of a victim that had backed off.

**Fix.** In a grave outage each victim keeps the greater of its own two weights. Only one that fails in 5% of its own calls does, or callers that take turns would add up to a page.

**Cost.** A small caller that joins such a burst is weighed against the calls that were not exempt during the burst, and may page for under 5% of the later ones.

**Test.** `TestExpectedFailuresStandInForNoOtherVictims` in `internal/outage`.
