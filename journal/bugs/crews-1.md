# crews-1: a zone that was lost while a copy moved stopped that group

**Found by** a tester, as crews-1.

**Showed.** Six nodes ran in three zones. One of zone a was drained, and zone a was killed within 1.5 s. About one try in ten left a flow log with no leader for as long as the zone was away, though two of its three copies were up and current.

**Cause.** A move promoted the new copy, and removed the old one in a second change. With three zones those two share one, which so had two of four votes.

**First attempt.** The promotion waited until the removal could follow at once. That left a commit or two. No order of single changes avoids it: from three voters in three zones, four have two in one zone, and two need both.

**Fix.** Where every single change would make a zone vital, the votes change in one joint change, whose quorum is most of the old voters and most of the new. Neither set needs any one zone. Control and the roster go between three and five voters in the same way. Clusters without zones keep their single changes.

The check of a restarted node's disk excuses a node with no vote under a leader with an odd number of voters. That still holds, since a joint change needs most of those very voters. During the change a leader names no voters, so it excuses nobody. The search of moves now has joint changes, in which two nodes can commit both steps alone. It finds no loss in 1,753,598 states.

**Noticed** by a reading, and shown by a test: the death of the leader alone could stop a group whose voters were changing, with single changes too. Raft applies a change when a leader says that it is committed. If the new voter had the longest log and had not heard that, it could not stand, and it refused the others the vote that they now needed. So requests for votes, and refusals, name the last change that their sender has applied.

**Cost.** A move within a zone takes one more entry. The log has a new type of entry, and a snapshot two more fields.

**Tests.** `TestAnyZoneCanBeLostAtAnyStepOfAnyMove` and `TestALeaderThatDiesAsItsVotersChangeHasASuccessor` in `internal/cluster/replica`, and `TestAJointConfigurationOutlastsASnapshot` in `internal/cluster/driver`.
