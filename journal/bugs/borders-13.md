# borders-13: a link that passed only heartbeats silenced the healthy region

**Found by** a tester, as borders-13.

**Showed.** Questions got 503 after 18 s, and the scrape that pages was empty.

**Cause.** A region was waited for as long as its heartbeats came.

**Fix.** [It has a time of its own](../bounds-of-the-judge.md#the-scrape), after which the answer is partial and names it.

**Cost.** A region that needs over 14 s, or 1.5 s for a scrape, is left out. `leasemap regions` still says that it is reached.

**Test.** `TestARegionThatAnswersOnlyHeartbeatsKeepsBackNoPageOrAnswer` in `internal/query`.
