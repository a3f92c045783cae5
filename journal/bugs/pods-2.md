# pods-2: a listing dated every route at the last change of any route

**Found by** a tester, as pods-2.

**Showed.** After a restore, a route that had never changed was missing until another's last change. Another source's route held alone in that time.

**Cause.** The book kept one time for all routes, and dropped their recent history in a listing.

**Fix.** The book keeps each listener's events from the one that holds at the stated progress, and a listing repeats them with their own times. Time that it has forgotten is vetoed. A stale event in the backup would end that veto, so the lease table repeats it after each (`keepVetoes`). A first version of that took time in the square of a port's events, and failed `TestNoRequestCostsTheSquareOfItsEvents`. A retirement and new settings say the same history again.

**Cost.** A route that changed after the backup is unresolved from the backup until that change, unless the change is within `--delay` of the listing.

**Test.** `TestListingRepeatsEachRoutesOwnEvent`, `TestListingVetoesTheRoutesThatItHasForgotten`, and the lease table's `TestListedVetoOutlastsItsSourcesStaleRoutes`. Each fails without the fix.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
