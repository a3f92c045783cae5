# ghosts-blind-the-scrape: while the gateway was down, nine scrapes in ten were stale

**Found by** [an hour at the Kestrel load](../where-the-fleet-breaks.md#an-hour).

**Showed.** `leasemap_failing_up` was 0, since new callers' failures had "yet to be judged". `LeasemapFailingBlind` would fire, and no other page could resolve.

**Cause.** An open window withholds the failures of callers that may be ghosts, and answers are stale from when it settles until it is judged again. Large windows are judged again up to 25 s later.
Ghosts call through a dead gateway in every window, so about 200 services behind it always had some withheld.

**Fix.** Nothing is withheld of callers that come by the same middleboxes as a victim of an outage that goes on, or directly if a victim does. They could only add victims to what the answer already has.
Giving the judge some seconds' grace would also have ended it, but as an all-clear for a service that is known to be in doubt.

With that alone, a sixth of the hour's scrapes were still stale, for up to 45 s at a time: after the outage began, and in each redeploy. Those may be the failed calls to the gateway's new addresses, while they are still their last tenants'.
So a window that withholds any is now judged again as soon as it settles, unless passes take over 16 s. On a simulated clock that took 3 to 6 s, in place of 3 to 23.

**Tests.** `TestNewCallersAreWithheldUnlessTheirWayIsInAnOutage` in `internal/outage`, and `TestAWindowThatWithholdsFailuresIsJudgedAgainAsSoonAsItSettles` in `internal/outage/judge`.
