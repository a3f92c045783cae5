# storage-5: a damaged minute that peers had summed was never repaired

**Found by** a tester, as storage-5.

**Showed.** A node asked for the file for ever, and its snapshots spread the gap, until a final hour had 68 of 200 flows on every node. Status was healthy.

**Cause.** Repair asked only for the same name, and roll-ups waited for it.

**Fix.** If the file is past fine retention, the replica takes its peers' hour files, oldest first, in place of its detail. Taking only the damaged hour would drop the detail of earlier hours that have no file yet. A file that no peer gives is a problem in status.

**Cost.** None.

**Test.** `TestAMinuteThatPeersHaveSummedIsMadeUpByTheirHour` in `internal/count/shard`, and `TestAFileThatNoPeerGivesIsAProblem` in `internal/cluster/replica`.
