# tally-1: a restart of the majority dropped the hold for a partition

**Found by** a tester, as tally-1.

**Showed.** One node was cut off with a new probe. About one restart in five of both other nodes let a minute of windows close, and 40 to 61 flows were late.

**Cause.** The hold is in the leaders' memory, and a new process took the node for reachable until its first dial timed out, after 3 s.

**Fix.** A silent node counts as cut off while this process's first dial of it is under way. Later dials don't count so, or each retry of a node that is only stopped could begin a hold.

**Cost.** A leader that looks during its first dial of a stopped node holds windows for `close-delay`.

**Test.** `TestAPeerMayBeCutOffUntilItsFirstDialEnds` in `internal/cluster/mesh`. The tester's script passed ten restarts.
