# A gateway pod that was edited and ended between two snapshots followed its former route

**Found by** seed 7309 of the [random fleets](../random-fleets-of-0.5.1.md).

**Showed.** A pod's route was edited while the source restarted, and the pod ended 8 s later. 20 calls were final on the other pods' backend.

**Cause.** The route was doubted only until the edit arrived. From then on the next snapshot was to show the disagreement, but a pod that has ended or moved has no say in it.

**Fix.** An edit doubts the other routes for all of that pod's time up to the snapshot, also at an address that it has left.

**Cost.** A pod that goes on running gets the same doubt, which the end of the former route already implied.

**Test.** `TestPodThatIsReroutedAndLeavesBetweenTwoSnapshotsFollowsNoFormerRoute` in `agent/internal/kube`.
