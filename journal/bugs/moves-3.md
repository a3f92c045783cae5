# moves-3: an empty disk at an address that no peer listed could not end a wait

**Found by** a tester, as moves-3.

**Showed.** After a stop of all three nodes, one came back empty at a new address. The others waited for it at the old one, and it could not join until they ran.

**Cause.** A node learnt of a member's new store only from the answers to its own greetings, which go to listed addresses.

**Fix.** It also learns from a request to join, if that names the member's store as the one to replace. As before, the new address is asked only once the old one is silent.

**Cost.** None measured.

**Test.** `TestAnEmptyDiskAtAnAddressThatNoPeerListsEndsAStopOfAllNodesOnAnOverride` in `internal/cluster/replica`. Without the fix no node gets ready.

**Undone in 0.5.1,** since it could [lose an acknowledged write](members-1.md). The others now wait for an override, and say so.
