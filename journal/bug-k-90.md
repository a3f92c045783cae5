# k-90: the manifests could put all three copies in one zone

**Found by** a reading, as k-90.

**Showed.** It was not run. The StatefulSet kept its pods apart only by machine.

**Fix.** It asks for a spread over zones too. That is a preference, since a rule would leave the pods of a cluster with no zones unscheduled.

**Still open.** The nodes get no `--zone`, so with more than three the copies of a group can share one.

**Test.** `TestNodesAskToBeSpreadOverZonesAndRunWithoutAny` in `agent/internal/deploytest`. It reads the manifest that a real API server has taken, and runs no scheduler.
