# holds-11: a stuck agent's greetings used up the disks' reserve

**Found by** a tester, as holds-11.

**Showed.** With the greetings sped up, the reserve was gone in 4 minutes, and the cluster never recovered. It is [storage-4](storage-4.md) by another path.

**Cause.** A request that stated nothing was written, and kept the cluster from going dormant.

**Fix.** While room is rationed it is answered from the view, as in [stores-4](stores-4.md).

**Cost.** None.

**Test.** `TestALeaseOutageThatFillsTheDisksEndsWithTheSourcesReturn` in `internal/node`, which now has such greetings, and fails without the fix.
