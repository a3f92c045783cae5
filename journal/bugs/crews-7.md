# crews-7: a stopped node with no copies blocked every eviction

**Found by** a tester, as crews-7.

**Showed.** After a drain, status was healthy and the guard never became ready.

**Cause.** It wanted every member up.

**Fix.** It skips those that hold no copies, as status does.

**Cost.** None.

**Test.** `TestTheGuardSparesANodeOnlyIfTheRestCanServe` in `agent/cmd/leasemap-agent`.
