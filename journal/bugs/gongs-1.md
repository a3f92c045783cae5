# gongs-1: an earlier share of exempt failures made a mild outage page

**Found by** a tester, as gongs-1. The rules of [No page is lost](../lost-pages.md) brought it.

**Showed.** An expected scraper had failed through a lull. Later 2% of the other calls failed, and that paged.

**Cause.** The 5% that pages was lowered by the exempt victims' share, and those keep their highest.

**Fix.** The calls of an outage's victims that count are never exempt, and nor are those of callers that are in no outage. Each outage records the least part that the latter have had in its time (`MostHit`), and the 5% is at least 5% of either. Taking only the latest exempt share was not built: a page would go when an expected caller stopped while the victims had backed off.

**Left.** If all callers are in outages in one of its windows, as in a lull, a small caller that always fails can still page by an earlier exempt share.

**Test.** `TestAnEarlierExemptShareDoesNotMakeAMildOutagePage` in `internal/outage`.
