# oncall-8: a watched front never paged for its backend

**Found by** a tester, as oncall-8.

**Showed.** All calls failed at the backend, and the scrape was that of a healthy service with no callers.

**Cause.** Only rejected calls end at a front, and the scrape dropped the warning that says so.

**Fix.** An answer names a front's `backends`, and the scrape watches those too, under their own names. Where it can't, `leasemap_watch_counted_elsewhere` raises `LeasemapWatchBlind`.

**Cost.** A scrape may have more services than were listed, up to its bound of 100.

**Test.** `TestAWatchedFrontHasItsBackendsSeriesOrSaysThatItIsBlind` in `internal/serve/metrics`, which fails without the fix.
