# shifts-1: an empty cluster gives a lost tenant's spooled calls to a range

**Found by** a tester, as shifts-1.

**Showed.** A cluster was replaced by an empty one. A job that had ended before its source listed had its calls given to a range, with no notice.

**Cause.** Only a restore puts ranges in doubt.

**Fix.** Lost time belongs to a source, and not to a restore. A sender of events shows it by naming another cluster. A sender of claims had no way to, so it now states `forgotten`, which the agents keep on disk. From the source's progress at this cluster to its listing, or to the end of what it has forgotten, nothing that stood behind its tenants has an owner. `forgotten` also narrows a restore's doubt: an agent keeps all that no cluster has acknowledged, so the outage itself keeps its ranges.

**Rejected.** Having an opening name its last cluster. That says that time was lost, but not which, so every spooled call to a range would have gone to nobody.

**Cost.** One field in a request, a log entry and an agent's state. After a sender of events has moved, an empty cluster's ranges and static lines own no time before its listing, and a running cluster's lose the time that had not settled. Those windows have `leases_unwatched`.

**Left open.** A program that restarts between the two clusters, or an agent that also loses its directory, sends the same requests as a source that never ran before. So does a source that is retired unheard.

**Two histories for what is left.** An empty cluster gets a range from 0 s, a spooled call from one of its addresses at 100 s, and a new source's listing at 400 s, with no `cluster_id` or `forgotten`. In one that source has never run before, and a machine of the range made the call. In the other its tenant did, and only the lost cluster was told. To claim neither, no range could own any time before the first listing of a source that may yet come. That was not tried.

**Test.** `TestNothingBehindATenantOwnsTheTimeThatItsSourceSpentAtAnotherCluster`, `TestASourceLosesOnlyTheTimeThatItHasForgotten` and the generated `TestNoNewClusterGivesATenantsTimeToWhatStoodBehindIt` in `internal/leases/control`.
