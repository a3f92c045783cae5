# probe-4: calls ended at the machine with no notice after a cut-off

**Found by** a tester, as probe-4.

**Showed.** 20 calls were final on the machine, in silence, if either probe was cut off for 100 s or the machine's had stopped.

**Cause.** The notice depended on the port being in a running probe's list, which had forgotten it.

**Fix.** Every held call that is given up gets a notice. For those that did not wait, a probe that was cut off checks its sockets against what the others have forgotten, and one that is over 45 s late to state a port gives the notice itself.

The backend can't be had: a stopped probe saw nothing, and a running one can't keep every call for a caller that may never return.

**Cost.** The first calls to a machine's own process get a notice too while its probe is stopped, since they look the same. So may a port's first calls in a long outage of the cluster.

**Test.** `TestForgottenPortGivesANotice`, `TestLateProbesForwardGivesANotice` and `TestOutageGivesNoNoticeForCallsToManyPods` in `agent/internal/probe`.
