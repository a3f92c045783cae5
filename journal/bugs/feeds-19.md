# feeds-19: after a restart, a long-evicted pod made short jobs unattributed

**Found by** a tester, as feeds-19.

**Showed.** A job that had ended 12 s before the source restarted lost all its calls.

**Cause.** The time at which a pod was first seen in a final phase was only in memory, so a list dated it at the present.

**Fix.** That time is no later than the last write to the pod's status, which the API server records in `managedFields`.

**Cost.** A pod whose `managedFields` have been cleared is still a stray at each start.

**Test.** `TestEvictedPodInAListIsAStrayOnlyUntilItsLastStatus` in `agent/internal/kube`.
