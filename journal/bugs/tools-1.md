# tools-1: a snapshot of many files froze its receiver

**Found by** a tester, as tools-1.

**Showed.** With 30 days of fine history, a node that needed snapshots stood still for 28 to 54 s.

**Cause.** The offered files were compared with the node's own by a scan inside a scan, on the loop's lane.

**Fix.** A set.

**Cost.** None.

**Test.** `TestTheFilesOfALongHistoryAreComparedQuickly` in `internal/cluster/driver`. It takes 0.2 s, and without the fix is given up after 20 s.
