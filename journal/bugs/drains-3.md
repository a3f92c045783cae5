# drains-3: a joiner that could not catch up left control with two live voters

**Found by** a tester's reading, as a lead, and then shown on seven real nodes in three zones.

**Showed.** A fifth node joined zone b, and could create no files. Zone b's voter died, and its other copies were rebuilt on a sound node of that zone. The roster and control kept the dead voter, and the next death stopped the cluster, with four sound nodes running.

**Cause.** Those groups had been placed on the stuck node, and no other step kept every zone dispensable. The rule of [shifts-3](shifts-3.md), which places such a copy anew, left out the groups that are everywhere.

**Fix.** That rule now covers them, if the member lacks its vote in either.

**Cost.** None. If the zone has no node with room, the wait of shifts-3 remains, and status counts the copies that are current.

**Test.** `TestNoVoteInControlWaitsForAFullDiskWhileItsZoneHasRoom` in `internal/cluster/roster`. The real run failed before the fix and passed after it, once each.
