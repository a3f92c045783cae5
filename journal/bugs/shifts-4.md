# shifts-4: after the upgrade of a cluster that 0.5.0 restored, nodes that had been away were refused

**Found by** a tester, as shifts-4. The fix of [backup-1](backup-1.md) caused it.

**Showed.** Two of five nodes were drained and stopped, and the rest restarted and then upgraded. Both were refused as disks of another restore.

**Cause.** Every restored cluster was taken to have possible twins, though only those of releases up to 0.4.0 share their IDs. Two nodes that missed all the others' restarts have no boot in common with them.

**Fix.** A founder's identity has the cluster's first view, and that has `VotersSince` only if 0.4.1 or later made it. Such a cluster has no twin, and refuses nobody for its lineage. That ends [twins-3](twins-3.md) in those clusters too.

**Cost.** None. In a cluster that 0.4.0 or earlier restored, such nodes still need an override.

**Test.** `TestARestoreWithItsOwnIDRefusesNobodyAfterTheUpgrade` in `internal/cluster/replica`.
