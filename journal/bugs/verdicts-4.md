# verdicts-4: in open windows, a proxy's rejected relays vanished from the answers about it and its callers

**Found by** a tester, as verdicts-4. It came with 666e5d54, which fixed [fronts-2](fronts-2.md) and others.

**Showed.** A false all-clear, for as long as leases trailed.

**Cause.** The relay was vouched for, but the edge that it carried to the front has no failures and was not. So the row had nobody behind it and was dropped, and the question's own was deleted.

**Fix.** Such an edge is vouched for by the routes of its relay. See also [verdicts-6](verdicts-6.md).

**Cost.** None.

**Test.** `TestTheCallersOfARelayRejectedInOpenWindowsAreHit` in `internal/query`.
