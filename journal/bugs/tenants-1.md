# tenants-1: the successors of pods that ended undated were unattributed

**Found by** a test, named below.

**Showed.** Six pods that took over an address 80 s before its last tenant's end was reported had no owner for that time. It came with the fix of [old-17](old-17.md), and was never released.

**Cause.** That fix trusted a pod until it fell into doubt. But an end with no date is reported late, and says nothing of the time before.

**Fix.** Only a pod whose machine falls silent is trusted until then.

**Cost.** None.

**Test.** `TestPodsThatEndUndatedAndAreReportedLateDrawNoFalseEdge` in `agent/cmd/leasemap-agent`, unchanged.
