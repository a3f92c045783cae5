# rollout-test-1: the test of rollouts took an election for a node's absence

**Found by** a test, `TestNoRolloutOrDrainTakesASecondNodeDown`, in a run of CI at a3569122 on a busy machine.

**Showed.** `evicting leasemap-guard-… gives Cannot evict pod as it would violate the pod's disruption budget`. The guard had logged "roster has no leader", and 131 ms later that the cluster could spare a node.

**Cause.** By those logs, the election was over before the paused node was missed. The manual allows a few seconds for that. The test's kubelets have no `successThreshold`, so the guards' pods were ready again while the budget still counted three.

**Fix.** The test first waits until the cluster says that the node is not answering. Its checks are the same. The failure was not reproduced.

**Cost.** None.

**Test.** The same test.
