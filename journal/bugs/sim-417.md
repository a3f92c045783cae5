# sim-417: a group never recovered when the only copy of its log's tail was damaged

**Found by** a test: `TestSimulation` in `internal/cluster/replica`, with seed 417.

**Showed.** One follower was cut off and the leader's disk was slow, so entries 78 to 121 were saved on the other follower alone, and never committed. After a power cut, entry 89 was damaged there. That node had the longest log, was elected, and could replicate nothing. Only one disk had failed, so this is within the promises.

**Cause.** Three waits held each other. The leader sent no batch that had an unreadable entry. The others had taken its last entry as their floor, and could elect nobody else. And its store was not given up, since the roster had a copy on record as lagging, and only a leader that has committed can correct that.

**Fix.** The leader sends the entries before the unreadable one. If that entry is uncommitted, and a majority of followers answer and have got no further for 3 s, it yields. It falls silent, stands for no election, and as a witness reports only what it could pass on. The floors then come down by the usual survey, another is elected, and Raft overwrites the tail.

With one failed disk this loses nothing: the other disks are sound, so they need no floor, and the damaged node still votes by its whole log. The rules in `diskcheck` are unchanged, and its searches pass with CI's bounds. They do not model a damaged entry.

Giving up the store was rejected. It throws away every other group's copy too, and needs the roster, which may be the group that is stuck.

**Cost.** With two failed disks, an old one and this one, the entry may have been committed. If the leader knows that, the group still waits. If a power cut took that knowledge too, the nodes see just what they see with one failed disk, and go on without the entry and those after it. That already happened whenever no copy was on record as lagging.

**A limit.** A group of two voters still waits, since it can elect nobody without the damaged node's vote; the simulation shows that. But a move adds a voter before it removes one. A group has two only after a store was lost or a dead node removed, until that copy is rebuilt, so the damage is a second failed disk. The runbook has the way back.

**Tests.** `TestAGroupGoesOnWithoutAnUncommittedEntryThatCannotBeRead` and `TestAStormThatLeavesATailOnOneDamagedDiskEnds`, which both fail without the fix, and `TestAGroupWaitsRatherThanDropACommittedEntryThatCannotBeRead`. Seeds 1 to 600 of `TestSimulation` pass.
