# audit-9: `relist` undid leases that had their releases

**Found by** a tester, as audit-9.

**Showed.** A sender that had lost its record listed what still held. A lease that had come and gone since its progress was erased, and a range got its flows, with no notice.

**Cause.** A listing ended every acquire that it lacked, at the source's progress.

**Fix.** Unless a restore has lost some of that time, a lease that has its release counts as listed.

**Cost.** None.

**Test.** `TestAListingThatFollowsNoRestoreKeepsTheLeasesThatHaveTheirReleases` in `internal/leases/control`.
