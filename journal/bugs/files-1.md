# files-1: a masqueraded call drew its node as a second caller

**Found by** a tester, as files-1.

**Showed.** The pod and `node:worker-3` each called once.

**Cause.** Translations were undone only where Hubble gave `source_xlated` or a Service's name.

**Fix.** `node_nat.go` joins the views on both sides of a node by the caller's port and the moment, for masquerading, node ports and both in turn.

**Cost.** A capture that has this case now gives other flows, and so another file id. It must not be imported again into a cluster that has it from an earlier release.

**Another port.** If the node changes the caller's port too, nothing in the events ties the two views, or tells the second from a call of the node's own. A node's connection to an outside host that begins within 50 ms after a pod's is now left out, one for each pod's connection that has no other view, with a note and `flows_lost`. That costs a node's own call if it comes at such a moment.

That missed a connection that was open before the capture, whose views are sampled seconds apart. Pairing those would leave out a kubelet's connection to the API server whenever a pod has one too. A call to a pod on another node is not paired either.

**Tried for the rest, and not kept.** A node's connection with no SYN was left out if a pod's to the same callee began within 10 s of it at that node, and callees that are pods were included. The script then passed. But a node's own call to a pod was lost, and `TestACallThatANodePassesOnCountsOnceFromItsCaller` failed. The script's two events are just what a pod and its node give if each has a connection to that host, so any rule that passes it drops true calls. It would also give imported captures other ids.

**The rest, fixed.** Such a connection is now [a witness](../capture-coverage.md), open or not and whatever its callee. It is neither counted nor dropped.

**Test.** `TestACallThatANodePassesOnCountsOnceFromItsCaller` in `internal/tools/records`, and `TestANodeWhoseCallMayBeAPodsIsOnlyAPossibleCaller`. Each fails without its fix.
