# fences-1: a lingering copy could revive a lifted fence

**Found by** a reading of the fence rule, by someone who had not written it.

**Showed.** In a simulation of 10 nodes, with the marks in frames left out as the search leaves them out, an acknowledged write was lost in 6 of 6 runs that reached this order. With the marks, none was. A drained node fenced a peer and its disk was imaged. It dropped its copy, lifted the fence without that group's keepers, shared another group with the peer, and was started on the image. It came with the fix of [upgrade-6](bug-upgrade-6.md), and was never released.

**Cause.** After a move, the keepers of a group that the node shared only through a lingering copy could vouch alone.

**Fix.** A fence outlasts a move only if some group in which both nodes vote has kept its voters.

**Cost.** A restart waits for the fenced peer in more cases. The exhaustive search still has no change of placement, so it does not cover this condition.

**Test.** `TestOnlyVotersOutlastAMove` in `internal/cluster/diskcheck`, which fails without the fix.
