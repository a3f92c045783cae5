# k-90: the manifests could put all three copies in one zone

**Found by** a reading, as k-90.

**Showed.** It was not run. The StatefulSet kept its pods apart only by machine.

**Cause.** The nodes also got no `--zone`, so with more than three the copies of a group could share one.

**Fix.** The StatefulSet asks for a spread over zones. That is a preference, since a rule would leave the pods of a cluster with no zones unscheduled. An init container writes its machine's zone to a file, which `--zone @FILE` reads.

Rejected: the downward API. A pod has its machine's zone as a label only from Kubernetes 1.35, so on earlier ones the nodes would silently have none.

**Cost.** A pod starts only while the API server answers, and the manifests have an account that may get nodes. Only the init container has its token. After the upgrade, a cluster of over three nodes moves some copies.

**Tests.** `TestNodesAskToBeSpreadOverZonesAndRunWithoutAny` and `TestNodesHaveTheZonesOfTheirMachines` in `agent/internal/deploytest`. The second runs the manifest's commands with its account against a real API server. Neither runs a scheduler or a kubelet.
