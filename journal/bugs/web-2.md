# web-2: a caller that made no call during the outage was listed as hit

**Found by** a tester, as web-2.

**Showed.** `cron`, which had last called half an hour before, was red over an hour's range.

**Cause.** `behind` took every edge of the range that used the relay. The page and the command also marked an edge by its `via` alone.

**Fix.** `behind` has only the edges with flows in the relay's latest spell, which is now found first, and both displays go by it. The column of a hit caller says that its time is the relay's.

**Cost.** Spells are searched for every failing relay that carries an edge, and not only for the rows shown. [views-5](views-5.md) completes it for outages that have ended.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix. `TestThePageNamesTheRightParty` in `internal/serve/web` shows it in a browser.
