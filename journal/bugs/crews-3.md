# crews-3: the guard let the node go that carried a broken link

**Found by** a tester, as crews-3.

**Showed.** With one link of three cut, the guard was ready. Stopping the node in between left no group a leader.

**Cause.** A detour counts as healthy and as up.

**Fix.** The guard is not ready while status names a broken link.

**Cost.** No node can be evicted until the link is mended, even in a cluster that could spare one.

**Test.** `TestTheGuardSparesANodeOnlyIfTheRestCanServe` in `agent/cmd/leasemap-agent`.
