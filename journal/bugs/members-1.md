# members-1: an empty disk at a new address kept a stopped cluster down

**Found by** a tester, as members-1.

**Showed.** Three nodes were stopped, and one came back empty at another peer address. The other two waited for it to confirm their disks, and it waited for them to admit it.

**Cause.** A witness was asked only at the address of its old store. Only the roster could change that, and the roster's voters were waiting.

**First fix, in 0.4.1.** The question also went to wherever another store had answered under the member's name.

**That lost data,** as a tester showed on 0.5.0. A and C acknowledged a batch while B was stopped. A returned on an old disk while C was paused, and an empty node named C was started elsewhere. It vouched for A, and the batch was gone, though C's disk was sound.

**Fix.** Only a member's own address answers for it, and the first fix is deleted. No rule can keep both: A and B have the same disks and messages whether all three stopped together and C's disk is lost, or A's is old and C is only away.
A refused connection at C's address would not show that its disk is lost either.

**Cost.** After a stop of all nodes, one that returns empty at a new peer address needs `nodes override` on the others. Status says whom they wait for. At its old address it needs none.

**Tests.** `TestAnEmptyNamesakeDoesNotVouchForAnOldDisk`, and `TestAnEmptyDiskAtANewAddressEndsAStopOfAllNodesOnAnOverride`, which is the first fix's test with the override added, in `internal/cluster/replica`.
