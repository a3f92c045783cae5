# pods-15: a dead node's pod kept its address from a Service's later endpoint

**Found by** a tester, as pods-15.

**Showed.** A database got the address of a pod whose node was `Unknown`, and a new Service listed it. Its 18 calls were final as calls to that pod.

**Cause.** An assigned address beat any that was only heard of, even on a dead node.

**Fix.** Any claim that began as the node fell silent, or later, contests it. The address goes to nobody, since a node that is only cut off may still run the pod. An endpoint that was listed over a minute before is taken to be meant for the pod.

**Cost.** The Service's calls are unattributed until the pod is deleted.

**Test.** `TestDeadPodGivesWayToAnEndpointThatWasListedSince` in `agent/internal/kube`.
