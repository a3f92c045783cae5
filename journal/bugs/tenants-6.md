# tenants-6: three lease requests crashed every node, again at each restart

**Found by** a tester, as tenants-6.

**Showed.** A source named `import-202701080300` opened an epoch, sent a heartbeat outside it, and listed a `ready` event. All nodes panicked on a nil map.

**Cause.** A stale source with an import's name is excused from listing. That dropped the cluster's listing while the source's epoch still had one open.

**Fix.** A source that has opened an epoch is no import, whatever its name. In the entries of 0.5.0 the excuse stands, and the rest of the listing goes on without the cluster's, so such a log replays.

**Cost.** The control format's version is 7.

**Test.** `TestAListingUnderAnImportsNameGoesOnAfterAHeartbeat` and `TestNoSequenceOfValidRequestsStopsTheLog` in `internal/leases/control`. The second generates requests of every kind with names that collide, by both versions' rules, and met the panic on its third seed.
