# k-80: a stalled lease source silenced the outage alert

**Found by** a reading of what users would meet, as k-80 and k-80b. A tester then showed both on a real cluster.

**Showed.** After a lease source had stood still for 70 minutes, a caller that failed every call had no `leasemap_edge_failing_ratio`, while `leasemap_watch_up` was 1. In a shorter stall the same was so of a caller that was new since its start (k-80b).

**Cause.** Only confirmed rows have that series. A way was confirmed by a settled window of the hour before the range, and a long stall leaves none there. A new way can't be confirmed at all until the stall ends.

**Fix.** If a range starts over 10 minutes past the settled mark, the last settled hour confirms too. While an answer warns that leases are behind, stale or missing, an unconfirmed row that is ongoing and no likely ghost has the ratio with `unconfirmed="true"`, and an alert whose text says that the names may change.

That hour also confirms the sightings from before the range, so a caller that stops in a long stall is quiet (`TestAnOldCallerThatStopsInALongStallIsQuietAndAGhostIsNot`).

**Cost.** One more cached hour is read in a stall, and none in a healthy cluster.

**Test.** `TestTheLastSettledHourConfirmsThroughAStallOfAnyLength` in `internal/count/shard`, and `TestWhileSettlingIsStalledAnUnconfirmedOutageHasASeriesThatSaysSo` in `internal/serve/metrics`. Both fail without the fix.
