# disks-3: an import's hold used up the reserve, and an import of leases was refused

**Found by** a tester, as disks-3 and disks-4, and a reading of the code, as its third lead.

**Showed.** With an import's hold and full disks, the cluster wrote until not even `imports abandon` fitted (disks-3). An import of one lease event was refused until its window had settled without it (disks-4).

**Cause.** Rationing looked only at lease sources, and refused every import's beginning.

**Fix.** A hold starves a cluster as a source does, and control's entries [take no room for good](../log-room.md). Only a beginning with new flows is refused. While settling waits for imports alone, their lease events have the budget of those that it waits for.

**Cost.** None.

**Test.** `TestAnImportsHoldStarvesAClusterAsASourceDoes` in `internal/leases/control`.

A reviewer who did not write the fix found the last check of the tester's script outdated: it should want the free room to stay level. It has not been replaced.
