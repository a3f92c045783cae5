# darns-4: relabelling a pod that had long left a Service took that from its owner

**Found by** a tester, as darns-4.

**Showed.** In an outage, the service's answer lost its callers. It was in no release.

**Cause.** [moors-5](moors-5.md)'s fix had one time for all the labels that a pod had dropped.

**Fix.** Each has its own.

**Cost.** A small map for each pod that has lost a label.

**Test.** `TestServiceWithNoPodsKeepsItsServiceWhenAPodThatHadLeftItGoes` in `agent/internal/kube`.
