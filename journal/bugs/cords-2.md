# cords-2 and cords-3: a Service with no selector kept its route to a former backend

**Found by** a tester. A move from a pod to an outside host (cords-3) did it in 0.5.0 too. A move to another pod during a stop (cords-2) came with the fix of [doubts-9](doubts.md).

**Showed.** Calls that were rejected at the Service were a confirmed outage of the former backend, with no warning.

**Cause.** A port with no backend keeps its route, so that a service whose pods have all died keeps its callers. That held too for a Service whose endpoints give no route.

**Fix.** A Service that gets a new endpoint keeps no route from before that. Two attempts that went only by the present endpoints failed: a dead pod's address looks like an outside host's, so a dead backend lost its callers.

**Second cause.** The new backend then had no route either. A list dates an endpoint only from above, so it might have been meant for a former tenant of the pod's address.

**Second fix.** The directory records each slice's addresses, with a time before which each was not listed. One that the last snapshot lacked is newer than any pod of that snapshot. A watched edit now outlasts a restart too.

**Cost.** One record for each hand-written slice. If the pod was also made in the gap, nothing orders the two, and the port has no route until the slice names it in `targetRef`.

**Test.** `TestSliceThatLeavesAPodEndsItsRouteThere` and `TestEndpointThatCameAfterItsPodLeadsToItAcrossStops` in `agent/internal/kube`.
