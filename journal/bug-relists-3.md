# relists-3: a listing erased a lease that a later acquire had ended

**Found by** a tester, as relists-3. It is a remainder of [audit-9](bug-audit-9.md).

**Showed.** A program restarted and listed what held. A tenant that had been replaced since its progress lost its calls to a range, with no notice.

**Cause.** A listing spared only leases with a release.

**Fix.** It also spares those that the source had followed with another workload's acquire before the listing began. An acquire of the listing itself does not count: the release before it may be lost. Routes that the source had replaced or removed by then are spared in the same way.

**Cost.** The state keeps the position at which each source's listing began, and the routes that it had replaced by then. After a restore no replaced route is spared, so its port has no backend for that time.

**Test.** `TestAListingKeepsTheLeasesThatALaterAcquireHadEnded` and `TestAListingKeepsTheRoutesThatTheirSourceHadReplaced` in `internal/leases/control`.
