# upgrade-6: a restart across a rebuild waited for the dead node

**Found by** a tester, as upgrade-6.

**Showed.** One node of five was dead and recorded as out. Another was stopped while `--rebuild-after` ran out, and then waited for the dead one for good. Their groups had no leader.

**Cause.** A fence is void once a shared group is placed anew, and only a running node renews it. The roster placed groups anew even when they had no majority, and so could not move.

**Fix.** By version 2 of the placement rules, a group stays where it is while most of its voters are silent. The fence's rules are unchanged.

**Cost.** None. This is half a fix: a group that is placed anew in the 3 s before a stopped voter counts as silent still voids its fence.

**Not built.** The roster could record since when each holder has had each group. A fence would then be valid if some keeper has shared a group with both nodes since before it was written, and all such keepers vouch. That changes when a fence excuses, and the exhaustive search has no change of placement, so it would pass without testing it. The search needs a fourth node first.

**Test.** `TestARestartAcrossARebuildNeedsNoDeadNode` in `internal/cluster/replica`. Without the fix, the node waits.
