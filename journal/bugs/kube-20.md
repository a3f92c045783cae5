# kube-20: a call through a node port counted twice

**Found by** a tester, as kube-20.

**Showed.** `web -> node:n1` and `node:n1 -> cart`, in place of `web -> cart`.

**Cause.** That of [files-1](files-1.md).

**Fix.** `node_nat.go` joins the views on both sides of a node by the caller's port and the moment, for masquerading, node ports and both in turn.

**Cost.** A capture that has this case now gives other flows, and so another file id. It must not be imported again into a cluster that has it from an earlier release. If the node changes the caller's port too, nothing in the events ties the two views, and the node still shows as a second caller. The manual says so.

**Test.** `TestACallThatANodePassesOnCountsOnceFromItsCaller` in `internal/tools/records`, which fails without the fix.
