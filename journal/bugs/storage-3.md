# storage-3: damage lay unseen until the next fault ended the cluster

**Found by** a tester, as storage-3.

**Showed.** One node had flipped bits in an older log file, and all said healthy. When another came back with an empty disk, every group lost its quorum for good.

**Cause.** Nothing read kept entries or snapshots until a peer needed them. The node then retired its whole store at once, although its vote was needed.

**Fix.** A scrubber reads snapshots, the log's heads and needed entries, and the identity is checked each minute. Damage is mended by a new snapshot where that can do it. Otherwise the node reports it to the roster, hands over its lead, goes on voting, and retires only in its turn: when every group has a quorum and a whole copy without it. Fetching single entries from a peer was not done, since it needs a new kind of record. So a group that is damaged on all three nodes stays damaged, and status says so.

**Cost.** Up to 10 MiB/s of reads. A rebuild starts 5 s later. The roster's `Trouble` has new fields.

**Test.** `damage_test.go` in `internal/cluster/replica`: `TestDamageThatNobodyReadsIsFound`, `TestADamagedStoreStaysWhileAnEmptyDiskNeedsItsVote`, `TestTwoDamagedStoresAreRebuiltInTurn` and others.
