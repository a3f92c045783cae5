# A Service with no selector kept its route to a former backend

**Found by** a tester, twice. A move from a pod to an outside host did it in 0.5.0 too. A move to another pod during a stop came with the fix of [doubts-9](bug-doubts.md).

**Showed.** Calls that were rejected at the Service were a confirmed outage of the former backend, with no warning.

**Cause.** A port with no backend keeps its route, so that a service whose pods have all died keeps its callers. That held too for a Service whose endpoints give no route.

**Fix.** A Service that has endpoints leads only where they do.

**Cost.** After a list, a slice that may not mean the pod at its address has no route, until it names that in `targetRef`.

**Test.** `TestSliceThatLeavesAPodEndsItsRouteThere` in `agent/internal/kube`.
