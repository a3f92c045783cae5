# tally-3: `/readyz` was 200 on a restarted node that had not caught up

**Found by** a tester, as tally-3.

**Showed.** A check in the first 0.2 s of a node that had founded no group got 200, which then stayed. A record check had seen this once before.

**Cause.** The node published a status with no groups, and no other until it heard a leader. Readiness found no group that was behind.

**Fix.** It publishes again as it opens each group that is everywhere.

**Cost.** None.

**Test.** `TestARestartedNodesStatusHasGroupsToCatchUpWith` in `internal/cluster/replica`.
