# hosts-11: one absent probe misdrew failures between two healthy machines

**Found by** a tester, as hosts-11.

**Showed.** Calls that timed out behind B's published port ended at B, while B waited for a third machine's probe.

**Cause.** B's progress stood still, so it counted as quiet, and unanswered calls do not wait for a quiet machine. All probes are quiet after an outage of the cluster, too.

**Fix.** A probe is not quiet while it still says where its ports lead. No machine counts as down for 30 s after the cluster's return.

**Cost.** Calls to a machine that is down show up to 30 s later after such an outage.

**Test.** `TestFailedCallWaitsForAProbeThatOnlyWaitsForAThird`.
