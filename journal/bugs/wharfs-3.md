# wharfs-3: after a short stop, a hand-written endpoint led to its address's next tenant

**Found by** a tester, as wharfs-3.

**Showed.** In the stop a slice got a pod's address, the pod died, and another got the address. That one had the Service's rejected calls.

**Cause.** An edit's arrival was taken for a time before which the address was not listed. A watch that catches up brings it late.

**Fix.** That bound is now the later of the slice's own record of the edit and the time up to which the watch had everything.

**Cost.** In a slice with no managed fields, a pod that was made just before the edit gets no route.

**Test.** `TestEndpointThatAWatchBringsLateLeadsToNoLaterTenant` in `agent/internal/kube`.
