# ops-2: a node whose disk filled first stayed full

**Found by** a tester, as ops-2.

**Showed.** After a lease outage all settled, but one node stayed at 119 MiB and its flow logs on two copies.

**Cause.** It dropped the entries that would have released its log, and the leaders, which had room, had no reason to send a snapshot.

**Fix.** A follower says in its heartbeats that it keeps entries on an exhausted disk. The leader offers a snapshot once its base has passed all that the follower has. Below 64 MiB, with over 128 MiB of log kept, such a node takes no entries that the others can commit without it, but for the roster's. So there is room for that snapshot after an outage of any length.

**Cost.** Below 64 MiB that node's answers are stale. The heartbeat's note has a field more.

**Test.** `TestALoneExhaustedDiskIsFreedWhenItsEntriesAreReleased` and `TestALoneExhaustedDiskKeepsRoomToBeFreed` in `internal/cluster/replica`.
