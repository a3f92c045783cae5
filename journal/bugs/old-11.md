# old-11: a probe that is over 30 s late gives others a needless notice (partly fixed)

**Found by** `BenchmarkFleet` on an overloaded machine, as old-11.

**Showed.** A dozen probes stated their ranges over 30 s after the rest, and most of the fleet said `probe_blind`.

**Cause.** Until a probe first speaks, the cluster knows the same of its machine as of one that has none. The others wait 30 s, and a notice is never taken back.

**When it is needless.** If the late probe was not yet watching, its calls are missing. If it was, they are missing from every window that has closed, which may be any that is 30 s old. The notice is needless only if something else, such as late leases, kept the windows open until the probe was heard.

**Fix.** An answer about an address with no probe says from when windows still wait for leases. In its first 2 minutes, or those after an outage, a probe of a fleet of up to 2,500 leaves such calls unjudged. Its progress waits at them, so no window can close meanwhile. The Kubernetes source keeps windows open for 95 s. A probe that waits so states its forwards' time outright, or calls to its machine would give up on it.

**Failed attempt.** It first waited in a cluster with no lease source too, and `TestProbesStartTogetherAndLoseControlsLeader` lacked its stranger's notice.

**Not fixed.** A larger fleet, or a probe that is later than the leases.

**Cost.** In those 2 minutes, a caller that really has no probe is named only when leases pass its call, and until then answers say that the callee's probe is behind. Those windows are final up to 13 s later.

**Test.** `TestAuditWaitsForALateProbeWhileLeasesKeepItsWindowsOpen` and `TestAnswerAboutAnAddressWithNoProbeSaysWhichWindowsWaitForLeases`.

**Designs that were rejected** for a large fleet.

| Design | Why not |
|---|---|
| Wait longer, or for as long as probes keep arriving | A large fleet's progress does not wait for the audit. Windows would close without the late probe, which would then vouch for that time, and a true notice would be lost. Answers would also be silent for longer about a machine that has no probe |
| Wait until the window is about to close | It already asks only that often |
| Store each doubted address, and decide as the window closes | This would be right. It needs new state in the flow logs and in control, and `probe_blind` as a warning that leaves no notice |

**Changed.** The notice no longer says only that the other probe was not running: it may have yet to reach the cluster.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
