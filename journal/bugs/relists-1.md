# relists-1: after a restore, a listing erased leases that the restored cluster had acknowledged

**Found by** a tester, as relists-1. It came with the fix of [audit-1](audit-1.md), and was in no release.

**Showed.** A sender's backlog reached the restored cluster with the old `cluster_id`. The leases that began and ended in it were acknowledged, and then final as unattributed.

**Cause.** Such a request is no part of a listing, and while the lost time was open a listing spared no lease that had ended.

**Fix.** It spares those that the cluster has taken since the restore, if their source has ended them. One from the backup may have ended earlier, so it still ends at its source's progress.

**Cost.** The state keeps the position of the restore.

**Test.** `TestAListingKeepsWhatARestoredClusterHasSeenBeginAndEnd` in `internal/leases/control`.
