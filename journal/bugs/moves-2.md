# moves-2: a voter that restarted as a move began waited for a long-dead node

**Found by** a tester, as moves-2.

**Showed.** One of four nodes was dead. A second stopped within half a second of a drain, and at its start waited for the dead one. No write was taken.

**Cause.** The move made a newcomer a keeper of the node's fence, and every keeper of a group placed before the fence had to vouch. The newcomer had not begun to, and it begins only for a node that has passed its check.

**Fix.** Of such a group only the voters must vouch, if it has any besides the two. They are some of those who had to before, and any lifting has waited for each.

**The rest.** On seven simulated nodes, a newcomer became a voter of the roster, or a keeper through another group, before it had vouched. A voter that stopped 0.15 to 1 s after the drain still waited for the dead node. The voters of any one group that has kept them were keepers at every lifting, so only those of the group that has been shared for longest must now vouch. After that no restart waited, in sweeps of the moment on 7 and 12 nodes, with fast and slow disks.

**Cost.** A fence may rest on a single keeper, as it always does on three nodes.

**Test.** `TestAVoterThatRestartsAsAMoveBeginsNeedsNoDeadNode` in `internal/cluster/replica`. Without the fix 8 of its 40 moments hang, and 4 of the 6 in `TestARestartAsNewKeepersArriveNeedsNoDeadNode`. The searches in `internal/cluster/diskcheck` pass unchanged, also with three moves and with five members.
