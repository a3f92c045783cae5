# members-1: an empty disk at a new address kept a stopped cluster down

**Found by** a tester, as members-1.

**Showed.** Three nodes were stopped, and one came back empty at another peer address. The other two waited for it to confirm their disks, and it waited for them to admit it.

**Cause.** A witness was asked only at the address of its old store. Only the roster could change that, and the roster's voters were waiting.

**Fix.** A node notes where another store has answered under a member's name. While the member's own store is gone and owes an answer, the question goes there too.

**Cost.** A node with an empty disk, under the name of a member that is only cut off, and at an address in `--peers`, is taken for that member's successor. That loses nothing unless a disk is also old.

**Test.** `TestAnEmptyDiskAtANewAddressEndsAStopOfAllNodes` in `internal/cluster/replica`.
