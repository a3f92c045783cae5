# admin-13: status forecast full disks while nothing held settling

**Found by** a tester, as admin-13.

**Showed.** After an import, with every lease source ended, status said how long the disks would last unless leases caught up, and the critical alert could fire.

**Cause.** `no_lease_source` was taken for a hold, but settling follows the flows once all sources have stopped.

**Fix.** Only a cluster that has never had a lease source is held by having none.

**Cost.** None.

**Test.** `TestStatusSaysHowLongTheDisksLastWhileALeaseSourceIsDown` in `internal/query`.
