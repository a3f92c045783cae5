# kube-8: a draining gateway pod stopped counting in its routes

**Found by** a tester, as kube-8.

**Showed.** A minute after its ReplicaSet was deleted, the old pod's calls followed the new route.

**Cause.** Its lease kept the name on record, while routes were judged by its fallback name.

**Fix.** Snapshots name pods by the record too, so routes and Services agree with leases.

**Cost.** None.

**Test.** `TestPodCountsInTheRoutesOfTheServiceOnRecord` in `agent/internal/kube`, which the code without the fix does not pass.
