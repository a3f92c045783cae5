# pods-known-1: a pod whose service label was removed unseen got its earlier calls under its new name

**Found by** a reading, and shown by a tester as pods-known-1.

**Showed.** While the source was stopped for longer than the API server's history, a pod started with the label `cart`, and lost it. Cart's 18 calls were final under the pod's own name.

**Cause.** Kubernetes keeps no time for a field that was removed. A pod that never had the label and one that has lost it are listed alike, so the two histories give the same inputs.

**Fix.** The answer claims neither. With `--service-label`, a pod without that label that is first seen after time that was not watched gets none of that time.

**Cost.** Such pods' calls of that time are unattributed. A pod that had no label both before and after is still taken to have had none between.

**Test.** `TestPodWithNoServiceLabelGetsNoUnwatchedTimeInWhichItMayHaveHadOne` in `agent/internal/kube`.
