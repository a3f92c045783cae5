# lamps-12: the scrape that pages was down for 5 minutes after a region was rebuilt

**Found by** a tester, as lamps-12.

**Showed.** `leasemap_failing_up` was 0 in every region, so `LeasemapFailingBlind` paged.

**Cause.** The fix of [borders-6](borders-6.md) made any range with lost time partial, and the scrape's is 5 minutes long.

**Fix.** The scrape is about what goes on now, so lost time leaves it whole.

**Test.** `TestTheScrapeIsWholeSoonAfterARegionIsRebuilt` in `internal/query`.
