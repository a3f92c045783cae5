# keepers-2: beside a full disk, a node that returns empty never gets its flow logs, and no flow is taken (hang)

**Found by** a tester, as keepers-2.

**Showed.** **Promise:** R1; operating.md, Disks: flows "may wait for that one's return". Here it has returned. It takes two faults. **Steps:** default settings, 120,000 flows a second. n2 is left with 100 MiB. 50 s later n1 is stopped for 8 s, and comes back with an empty disk. **Got:** two running nodes have room, and no flow is taken for as long as I watched (70 s). n1's `/readyz` stays 503. n2 stops at 70 MiB free. Leases go on, status names n2's disk, and growing it ends the wait. **Runs:** 2 of 2. Control (n1 keeps its disk): 0 of 1. **7dcf193: 0 of 1**, but n2 had only 6 MiB left there, so a longer backlog would give groups-1. **0.4.0:** 1 of 1.

**Cause**, by reading. a flow log can put n1's new store in place of its old one only with n2's vote. `diskState.makeUp` (driver/disk.go, 6285b1b) gives n2's backlog a quarter of what is free, once for each exhaustion, even if all of it would fit.

**Fix.** Since the log [frees any segment](../log-room.md), control needs only a few, and a full disk takes its backlog until 32 MiB are left. That came from the work that was set aside.

**Left.** If the backlog does not fit in that, the hang remains until the disk is grown. The cure would be a vote without the payloads.

**Cost.** None.

**Test.** `TestAnExhaustedDiskMakesUpAllThatFits` in `internal/cluster/replica`.

**Rejected, by reading.** The leader could swap the retired store for the new one with no quorum, since the old voters' only quorum meets every new one. But that holds only if the old disk never returns beside a node that has not heard of its retirement, and it would risk saved writes to shorten a wait that takes two faults. Status names the full disk.
