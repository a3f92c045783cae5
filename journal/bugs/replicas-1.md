# replicas-1: a retired store kept the new one from fitting

**Found by** a tester, as replicas-1.

**Showed.** A damaged node whose disk was over half full never caught up.

**Cause.** The old store was deleted only once the new one was whole.

**Fix.** Under disk pressure it is deleted as soon as every group has a current quorum and a whole copy.

**Cost.** On such a disk the old files are no longer there, should a second node fail during the rebuild.

**Test.** `TestARetiredStoreMakesRoomForTheNewOne` in `internal/cluster/replica`.
