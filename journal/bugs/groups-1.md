# groups-1: a full disk and a restart of another node stopped the cluster

**Found by** a tester, as groups-1.

**Showed.** One node had been down to 100 MiB for 90 s, and another was away for 8 s. No lease or flow was taken, even after its return, until the disk was grown. 0.4.0 did not do this.

**Cause.** Since [storage-4](storage-4.md), an exhausted disk took any entry of a group that had no quorum without it. Those included all the raw flows that it had missed. They filled its log, which stopped control, the roster, and the lifting of the fence.

**Fix.** New entries are still taken, since they free the disk. Large ones that the others have already committed get a quarter of the free space, in each spell of exhaustion. A floor of free space was rejected: a disk that is already below it could not make up even one entry.

**Cost.** A group whose quorum needs a full node that has missed more than that waits for the other node, or for a snapshot. The count starts again when the full node restarts, from what is free then.

**Test.** `TestAnExhaustedDiskIsNotFilledByWhatItMissed` in `internal/cluster/replica`. `TestAnExhaustedDiskMakesUpALittleForAQuorum` guards the other side.
