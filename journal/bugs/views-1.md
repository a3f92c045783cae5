# views-1: a node's own call went to a pod that used the same port number

**Found by** a tester, as views-1.

**Showed.** 43 of 1,200 kubelet probes were final as calls of `cart`. It came with the fix of [kube-20](kube-20.md).

**Cause.** Any call from a node was joined to any call to a Service or node from that port number within a second.

**Fix.** The node must have reported the first call, or be its callee, and the first must have no backend of its own in the file.

**Cost.** A node port whose two sides no one node reported shows as two calls.

**Test.** The case "another node's own call" of `TestACallThatANodePassesOnCountsOnceFromItsCaller`, which fails without the fix.

## That cost, mended

A call through a node port, and another node's own call from that port number, give the same two events. So neither one call nor two may be claimed.

**Fix.** The rule for a port that a node has changed now covers this too. If no one node reports both, the node's connection has the source port of a call that is not seen to go on, and they begin within a second, it is a witness. The file's windows get `flows_lost`, since the backend may lack its caller.

**Cost.** A node's own call that meets such a port by chance is only possible, and gives that notice.

**Test.** `TestANodeIsOnlyAPossibleCallerFromThePortOfACallThatAnotherReports` in `internal/tools/records`, which fails without the fix.
