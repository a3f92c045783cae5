# strays-3: a pod that never ran removed another cluster's route

**Found by** a tester, on a real API server.

**Showed.** An unscheduled pod with a route was in one cluster for 3 s. The calls of another cluster then ended at the gateway, before and after.

**Cause.** The ports of any holder counted as known to the source, which vetoes those that it has no route for.

**Fix.** Only a holder with an address counts.

**Cost.** None. A pod that does get an address still vetoes from the stated progress, which leaves calls unresolved.

**Test.** `TestPodThatNeverRanSaysNothingOfRoutes` in `agent/internal/kube`.
