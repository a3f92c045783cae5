# keepers-2: beside a full disk, a node that returns empty never gets its flow logs, and no flow is taken (hang)

**Found by** a tester, as keepers-2.

**Showed.** **Promise:** R1; operating.md, Disks: flows "may wait for that one's return". Here it has returned. It takes two faults. **Steps:** default settings, 120,000 flows a second. n2 is left with 100 MiB. 50 s later n1 is stopped for 8 s, and comes back with an empty disk. **Got:** two running nodes have room, and no flow is taken for as long as I watched (70 s). n1's `/readyz` stays 503. n2 stops at 70 MiB free. Leases go on, status names n2's disk, and growing it ends the wait. **Runs:** 2 of 2. Control (n1 keeps its disk): 0 of 1. **7dcf193: 0 of 1**, but n2 had only 6 MiB left there, so a longer backlog would give groups-1. **0.4.0:** 1 of 1.

**Cause**, by reading. a flow log can put n1's new store in place of its old one only with n2's vote. `diskState.makeUp` (driver/disk.go, 6285b1b) gives n2's backlog a quarter of what is free, once for each exhaustion, even if all of it would fit.

**Open.** No change was made. The tester proposed to take the backlog if all of it fits above a floor. But a node stops taking any entries at a quarter of its reserve, and in the script it was within a few MiB of that already, so a floor gains nothing here, and a lower one is [groups-1](bug-groups-1.md). Growing the full disk ends the wait, and nothing is lost.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
