# kube-1: an address that left a Service, node or pod lost its last 95 s

**Found by** a tester, as kube-1.

**Showed.** Calls from 30 s before an endpoint was removed were final as calls to `internet`. A pod whose sandbox died lost its calls likewise.

**Cause.** A holder that stayed, and had no run that dated the loss, was cut back to the stated progress.

**Fix.** A holder with no runs, or whose run from that address still shows, keeps it until it was last seen there. Otherwise it keeps it to the last exit of a run that began there.

**Cost.** None.

**Test.** `TestAddressThatIsTakenAwayKeepsItsPast` in `agent/internal/kube`, which the code without the fix does not pass.
