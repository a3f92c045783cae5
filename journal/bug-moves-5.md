# moves-5: a resumed machine still called old data fresh

**Found by** a tester, as moves-5.

**Showed.** A scrape of `/metrics/edges` as a suspended node resumed got `leasemap_watch_up 1` with data 70 s old. When two nodes of five resumed together, a right batch was refused as `future_time`.

**Cause.** Scrapes did not confirm the clock. And one voter's answer confirmed it, though that voter had been suspended too.

**Fix.** Scrapes confirm the clock as questions do. That takes most of the roster's voters, the node itself included if it is one.

**Cost.** A question waits for most voters' answers in place of the first. A node that reaches only a minority of them marks its answers stale.

**A limit.** If most voters' wall clocks stay behind after they resume, so does the cluster's, which is their median. With two real nodes of three 70 s behind, all three called answers that old fresh, and refused right batches as `future_time`. The promise is that one wrong clock changes nothing. Two that agree look just like one that is ahead, and when all are suspended nothing differs at all. If the machines set their wall clocks as they resume, the first confirmation gives the right time, however many were suspended.

**Tests.** `TestAScrapeWaitsForTheClockToBeConfirmed` in `internal/serve/httpapi`, and `TestAVoterThatWasSuspendedTooDoesNotConfirmTheClock` and `TestNodesThatResumeTogetherGoByTheirWallClocks` in `internal/cluster/replica`.
