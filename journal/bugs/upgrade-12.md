# upgrade-12: each new roster leader started --rebuild-after again

**Found by** a tester, as upgrade-12.

**Showed.** With the leader restarted every 12 s, a rebuild due at 20 s had not begun after 51 s.

**Cause.** A silence was timed from the start of the leader's term.

**Fix.** The roster records when it began, by the cluster's clock. A new leader goes by that, once it has itself missed the member for 3 s.

**Cost.** Time in which all nodes were stopped counts too, for a member that was silent before.

**Test.** `TestANewRosterLeaderDoesNotPutOffARebuild` in `internal/cluster/replica`. Without the fix, the member is still active.
