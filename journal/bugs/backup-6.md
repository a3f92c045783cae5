# backup-6: a restore removed another source's routes for good

**Found by** a tester, as backup-6.

**Showed.** The scheduler leased a gateway, and a deploy step sent its route. The scheduler's listing removed the route, and sending it again revived nothing.

**Cause.** Routes named no source, so a listing guessed that they were of whoever leased the middlebox. It ended them with a removal, which outranks a repeat.

**Fix.** The table keeps each source's copy of a route event (`standing.go`). A listing withdraws that source's copies and no others. Routes that 0.4.0 stored name no source, so the guess remains for them alone. They too are now withdrawn and not removed, so a source that sends one again revives it, from `settled_before` on.

A restore no longer guesses that such a route holds, nor withdraws one that disagrees with a promised route: it is unresolved until it is sent again, as in [backup-2](backup-2.md).

**The rest** went with [claims](../claims.md#three-guesses-that-went-with-it): no listing ends such a route unless its source claims the same one.

**Cost.** A copy for each source that sends a route. 0.4.0's entries replay as before: `Table.Replaying` keeps their routes without a source.

**Test.** `TestListingEndsItsOwnRoutesWhoeverLeasesTheGateway` in `internal/leases/control`, and `TestRouteOfAnEarlierReleaseBelongsToWhoeverRepeatsIt` and `TestListingDoesNotEndTheRouteOfAnEarlierReleaseThatOverrodeItsOwn` in `internal/leases/lease`.

**Its remainder.** A source that had lost its record could not remove a route that 0.4.0 stored with no source, which then held for good. Once a source of its middlebox says `relist`, such a route is unknown until somebody sends it again (`TestARouteWithNoSourceIsUnknownOnceItsGatewaysSourceHasLostItsRecord`). Doing so at every first listing was rejected, since the upgrade would leave all hand-sent routes unresolved. That came from the work that was set aside.

**Its script fails again,** since it repeats no `cluster_id`. Such a request can't be told from a delayed copy whose removal went to the lost cluster. The route then leads nowhere, the windows have `restored`,
and the answer has `send_again`. The manual now says so. Refusing the request was not built, since it may have releases too.
