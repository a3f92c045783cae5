# crews-1: a zone that is lost while a copy moves stops that group

**Found by** a tester, as crews-1. The long exposure is fixed, and a short one is open.

**Showed.** Six nodes ran in three zones. One of zone a was drained, and zone a was killed within 1.5 s. About one try in ten left a flow log with no leader for as long as the zone was away, though two of its three copies were up and current. With a node of another zone paused until the loss, it showed at the second try.

**Cause.** A move promotes the new copy, and removes the old one in a second change. With three zones those two share one, which so has two of four votes. The second change waits for as long as any other voter does not keep up.

**Fix.** A promotion that would make a zone vital waits until the removal can follow at once. That only puts off a step, so the searches have all its orders of events already.

**Left.** The time between the two changes, which is a commit or two. No order of single changes avoids it: from three voters in three zones, four have two in one zone, and two need both.

A joint change (`ConfChangeV2`) has no such moment. It was read through, and not built, since the check of a restarted node's disk rests on single changes. `voteless` in `internal/cluster/diskcheck` excuses a node that has no vote under a leader with an odd number of voters, because one change makes that number even, and any two quorums then share a second node. A joint change leads from three voters to three others, where they need not. The search of moves has only single changes too. So it needs a new rule there, a search of it, and both sets of voters in snapshots and in the roster.

**Cost.** Of two moves of one group, both may now wait for a lagging voter where one did.

**Tests.** `TestAMoveThatWaitsForAVoterSurvivesAZone` in `internal/cluster/replica`. The script, which depends on chance, is expected to fail.
