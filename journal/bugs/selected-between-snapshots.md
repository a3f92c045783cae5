# A Service kept its owner for a time in which it had selected another service's pod

**Found by** a reading, as a limit of [claims](../agent-claims.md#limits).

**Showed.** Between two snapshots a Service also selected a pod of another service, which then went or lost its label. That time stayed with the present owner.

**Cause.** The owner was dated only by the pods that the Service still selects.

**Fix.** It is also dated by when a pod of another service last left, if the watch has brought that. This came from the work that was set aside.

**Cost.** 32 bytes a pod, for the labels that it has lost.

**Test.** `TestServiceThatSelectedAnotherServicesPodBetweenTwoSnapshotsIsNobodys` in `agent/internal/kube`.
