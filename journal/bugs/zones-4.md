# zones-4: copies went to a node that could create no files

**Found by** a tester, as zones-4.

**Showed.** One node of five had no inodes left, and another died. Two groups still had two copies a minute later, though three nodes had room.

**Cause.** Placement read `Trouble.Disk`, and not `Trouble.Unwritable`.

**Fix.** It takes such a member for one whose disk is exhausted, as in [shifts-3](shifts-3.md).

**Cost.** Copies are uneven until the node can create files again.

**Test.** `TestNoCopyWaitsForAFullDiskWhileAnotherHasRoom` in `internal/cluster/roster`.
