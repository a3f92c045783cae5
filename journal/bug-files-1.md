# files-1: a masqueraded call drew its node as a second caller

**Found by** a tester, as files-1.

**Showed.** The pod and `node:worker-3` each called once.

**Cause.** Translations were undone only where Hubble gave `source_xlated` or a Service's name.

**Fix.** `node_nat.go` joins the views on both sides of a node by the caller's port and the moment, for masquerading, node ports and both in turn.

**Cost.** A capture that has this case now gives other flows, and so another file id. It must not be imported again into a cluster that has it from an earlier release. If the node changes the caller's port too, nothing in the events ties the two views, and the node still shows as a second caller. The manual says so.

**Test.** `TestACallThatANodePassesOnCountsOnceFromItsCaller` in `internal/tools/records`, which fails without the fix.
