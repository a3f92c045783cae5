# moves-5: a resumed machine still called old data fresh

**Found by** a tester, as moves-5.

**Showed.** A scrape of `/metrics/edges` as a suspended node resumed got `leasemap_watch_up 1` with data 70 s old. When two nodes of five resumed together, a right batch was refused as `future_time`.

**Cause.** Scrapes did not confirm the clock. And one voter's answer confirmed it, though that voter had been suspended too.

**Fix.** Scrapes confirm the clock as questions do. That takes most of the roster's voters, the node itself included if it is one.

**Cost.** A question waits for most voters' answers in place of the first. A node that reaches only a minority of them marks its answers stale.

**Left.** If most voters are suspended together, they still confirm each other.

**Tests.** `TestAScrapeWaitsForTheClockToBeConfirmed` in `internal/serve/httpapi`, and `TestAVoterThatWasSuspendedTooDoesNotConfirmTheClock` in `internal/cluster/replica`.
