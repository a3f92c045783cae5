# twins-11: the guard forgot a broken link once one of its ends was slow

**Found by** a tester of the fix of [crews-3](crews-3.md), as twins-11. Release 0.5.0 has it too.

**Showed.** It became ready, and an eviction stopped all writes.

**Cause.** Status leaves out a slow node's links, which may only seem broken.

**Fix.** The guard is not ready while a node is slow.

**Cost.** A lastingly slow node holds up evictions until it is mended or its pod is deleted.

**Test.** `TestTheGuardSparesANodeOnlyIfTheRestCanServe` in `agent/cmd/leasemap-agent`.
