# wharfs-5: a Service whose last pods came and went in a stop stayed with the service before them

**Found by** a tester, as wharfs-5.

**Showed.** A healthy service that was no longer selected had the failed calls.

**Cause.** With no pods, a Service kept the owner on record, whatever it had selected since.

**Fix.** That record says nothing once a pod of another service has left the Service since the last snapshot.

**Cost.** It goes by its own name until it has pods. A watch that catches up does not show which pod left last.

**Test.** `TestServiceWhoseLastPodsNoSnapshotHadLeavesItsFormerService` in `agent/internal/kube`.
