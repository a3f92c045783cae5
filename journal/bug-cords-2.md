# cords-2 and cords-3: a Service with no selector kept its route to a former backend

**Found by** a tester. A move from a pod to an outside host (cords-3) did it in 0.5.0 too. A move to another pod during a stop (cords-2) came with the fix of [doubts-9](bug-doubts.md).

**Showed.** Calls that were rejected at the Service were a confirmed outage of the former backend, with no warning.

**Cause.** A port with no backend keeps its route, so that a service whose pods have all died keeps its callers. That held too for a Service whose endpoints give no route.

**Fix.** A Service that gets a new endpoint keeps no route from before that. Two attempts that went only by the present endpoints failed: a dead pod's address looks like an outside host's, so a dead backend lost its callers.

**Still open.** After a list, a slice that may not mean the pod at its address has no route, until it names that in `targetRef`. So in cords-2 the new backend has no failing row, and its script still fails.

**Test.** `TestSliceThatLeavesAPodEndsItsRouteThere` in `agent/internal/kube`.
