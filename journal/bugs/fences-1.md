# fences-1: a lingering copy could revive a lifted fence

**Found by** a reading of the fence rule, by someone who had not written it.

**Showed.** In a simulation of 10 nodes, with the marks in frames left out as the search leaves them out, an acknowledged write was lost in 6 of 6 runs that reached this order. With the marks, none was. A drained node fenced a peer and its disk was imaged. It dropped its copy, lifted the fence without that group's keepers, shared another group with the peer, and was started on the image. It came with the fix of [upgrade-6](upgrade-6.md), and was never released.

**Cause.** After a move, the keepers of a group that the node shared only through a lingering copy could vouch alone.

**Fix.** A fence outlasts a move only if some group in which both nodes vote has kept its voters.

**Cost.** A restart waits for the fenced peer in more cases.

**Test.** `TestOnlyVotersOutlastAMove` in `internal/cluster/diskcheck`, which fails without the fix.

**Review.** A third reader went through both changes, and added a search of moves (`moves_test.go`). With the rule as it was before this fix, it finds this very loss after 194,255 states. With the fix it finds none that rests on a fence, but it found [fences-2](fences-2.md). With that mended too, and the rule as [members-4](members-4.md) left it, there is no loss:

| Members | Moves | First placements | States |
|---|---|---|---|
| 4 | 2 | All | 993,416 |
| 4 | 3 | One | 4,077,678 |
| 5 | 2 | One | 906,266 |
