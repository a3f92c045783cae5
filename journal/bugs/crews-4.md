# crews-4: a restored cluster ignored zones at first, and said that it was healthy

**Found by** a tester, as crews-4.

**Showed.** Six founders in the zones a, a, b, b, c, c were restored, and zone a was killed at the first healthy status. Up to four groups had no leader from then on, in 3 runs of 3.

**Cause.** `restore` filled the disks without knowing any zone, so every flow log and shard began with two copies in one. And status never looked at zones. The same gap follows a change of `--zone`, a third zone's arrival, and a zone's return after its copies were rebuilt.

**Fix.** `--founders` takes each node's zone, and the disks are then filled as a new cluster's would be. Whatever the cause, a cluster whose serving nodes are in three zones or more is healthy only if each group's own voters have a quorum without any one of them. The first view has the nodes' real zones.

Rejected: filling every disk with the whole backup, and placing the groups at the founding. A restore onto 33 nodes would need 11 times the disk. Refusing to found a cluster whose zones the restore was not told would stop a recovery that follows the manual of 0.5.0.

**Cost.** Such a cluster is unhealthy for as long as those copies take to move, so the guard allows no eviction meanwhile. A restore that is told no zones is exposed for that time, and says so.

**Tests.** `TestARestoredClusterThatIsHealthySurvivesAZone` in `internal/cluster/replica`, and `TestWithThreeZonesHealthMeansThatAnyMayBeLost` in `internal/cluster/roster`, on generated changes of zone.
