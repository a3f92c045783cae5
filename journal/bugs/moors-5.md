# moors-5: a Service with no pods lost its owner when a pod that had long left it was deleted

**Found by** a tester, as moors-5.

**Showed.** The outage's row went from that service's answer. It was in no release.

**Cause.** [wharfs-5](wharfs-5.md)'s fix dated a pod's leaving by its end, also if it had dropped the selected label before.

**Fix.** Such a pod left when it last dropped a label. One that left as the recorded owner began counts for nothing either.

**Cost.** None.

**Test.** `TestServiceWithNoPodsKeepsItsServiceWhenAPodThatHadLeftItGoes` in `agent/internal/kube`.
