# upgrade-1: one zone of three held most votes of control and the roster

**Found by** two testers, as upgrade-1 and storage-1.

**Showed.** Two nodes were added to one of three zones. When that zone was lost, leases were refused and nothing was rebuilt.

**Cause.** Five active members meant five voters, whatever their zones.

**Fix.** By version 2 of the placement rules, three voters stay if one zone would hold three of five and there are three zones. Earlier commands replay by their own rules, and the first new one mends an existing cluster.

**Cost.** Such a cluster's control survives the loss of one voter, not of any two.

**Test.** `TestUnevenZonesHoldNoMajority` in `internal/cluster/roster`. Without the fix, one zone has three votes.
