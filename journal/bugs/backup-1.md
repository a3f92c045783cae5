# backup-1: a node of an earlier restore destroyed the running cluster

**Found by** a tester, as backup-1.

**Showed.** One archive was restored twice with the same founders. One node of the first cluster ran for 8 s beside the second. Every healthy node that it reached retired its store, and no group had a leader again.

**Cause.** The IDs of the cluster and its stores followed from the archive and the founders alone, so the write marks of two unrelated lives were compared. And a node retired on any peer's word.

**Fix.** A restored disk has a random store ID and belongs to no cluster. The founders gather as with `--create`, check that they have one origin, and the first draws the cluster's ID. Such a disk joins only a cluster that was founded with it. Joining any other was rejected: a restore of one machine at a time would have ended as the old cluster, with no word. Also, "stale" counts only from the node's own cluster, and from a store or address that it knows.

**Cost.** A restored cluster forms only once every founder has been restored and runs. An empty founder or an override no longer stands in, and a disk that is restored again after the founding must be emptied. An old disk that knows none of the present members waits until one is named in `--peers`.

**Twins.** Two clusters that 0.4.0 restored from one archive keep their common ID, and one's founder made all the nodes of the other give up their stores. A tester showed that on 0.5.0.
The fix is from [the work that was set aside](../set-aside.md): an upgraded store compares the boots that it remembers of its peers. A boot is random, so two members remember the same boot of a third, and twins have none in common.
A new ID at the upgrade was rejected: it lets in a twin that is there at the first start, and refuses every member that was down then.

That costs a frame format (4), and some availability. In a restored cluster, a member that missed all the others' restarts before the upgrade has no boot in common either. It is rebuilt once all the others are up and agree, and refused until then.
`TestAFounderOfATwinClusterIsRefused` and the other tests of `twin_test.go` show it.

**Tests.** `TestNodeOfAnEarlierRestoreHarmsNobody`, `TestRestoredDisksWaitForFoundersOfTheirOwnRestore` and `TestNoStoreIsGivenUpOnAStrangersWord` in `internal/cluster/replica`. Without the fix, healthy nodes retire their stores in each.
