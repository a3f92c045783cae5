# moves-2: a voter that restarted as a move began waited for a long-dead node

**Found by** a tester, as moves-2.

**Showed.** One of four nodes was dead. A second stopped within half a second of a drain, and at its start waited for the dead one. No write was taken.

**Cause.** The move made a newcomer a keeper of the node's fence, and every keeper of a group placed before the fence had to vouch. The newcomer had not begun to, and it begins only for a node that has passed its check.

**Fix.** Of such a group only the voters must vouch, if it has any besides the two. They are some of those who had to before, and any lifting has waited for each.

**Cost.** During a move a fence rests on as many keepers as at other times, where it rested on one more.

**Left.** By reading, a newcomer that is listed as a voter before it has vouched can still cause the wait. No run has shown that.

**Test.** `TestAVoterThatRestartsAsAMoveBeginsNeedsNoDeadNode` in `internal/cluster/replica`. Without the fix 8 of its 40 moments hang. The searches in `internal/cluster/diskcheck` pass unchanged.
