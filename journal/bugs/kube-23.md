# kube-23: after a slow pull, a restarted pod's first run went to the previous tenant

**Found by** a tester, as kube-23.

**Showed.** The first run's calls were final as those of a pod on a dead node.

**Cause.** A pod's earliest possible start was ignored if it was before the stated progress.

**Fix.** The later of the two is used.

**Cost.** The previous tenant loses up to 95 s in which it is not proven to have run.

**Test.** `TestFirstRunAfterASlowPullIsNotThePreviousTenants` in `agent/internal/kube`, which the code without the fix does not pass.
