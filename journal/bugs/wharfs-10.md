# wharfs-10: a Kubernetes node with no probe got no `callee_unprobed`

**Found by** a tester, as wharfs-10.

**Showed.** Calls through such a node's port ended at the node, with no warning.

**Cause.** The search for machines left out fronts, and the Kubernetes source leases each node as one. Nor did it know a node's name after a `--service-prefix`.

**Fix.** A machine is a service with `node:` in its name, in any role.

**Cost.** Another service with such a name, and no probe, gives a needless warning.

**Test.** `TestEdgeThatEndsAtAKubernetesNodeWithNoProbeSaysSo`.
