# members-4: a restart as a rebuild began waited for the dead node, and could stop all writes

**Found by** a tester, as members-4.

**Showed.** One node of four was long dead. Another was stopped just before it was given the dead one's copies. It then waited for the dead one for good. With closer timing, the roster and control had no leader.

**Cause.** There were two. A node asked every holder of a group on which it was merely placed, and had no fence, since it had shared nothing with the dead node. And a learner that had stopped within the last second still seemed to keep up, so it got a vote: two of four voters were then away.

**Fix.** A silent voter that is to go is removed just before its successor gets a vote, if the others keep up. The voters go from three to two to three, so a successor that has stopped is one of three.

A leader's answer to the check has its voters. If they are odd in number, the asker is not one, and most have answered in the leader's term, the group's silent holders are not asked. No later leader can have been elected, and this one has all that was committed. A change under way may add the asker, but any two quorums of an even number share a second node.

**Rejected.** Going by the roster's list of voters: it trails the group's own, as [fences-2](bug-fences-2.md) shows. Going by any follower's: a deposed leader could still count the asker's old acknowledgements. Removing the dead voter as soon as the move begins needs no new rule, but leaves two voters for the whole rebuild, when the loss of one disk would stop the group even if the dead node returned.

**Cost.** That exposure now lasts for one commit, or until the successor is back if it stops keeping up at that instant. A node still waits if such a group has no leader. The argument about terms is by reasoning; the search of moves has the rule, but no elections.

**Test.** `TestARestartAsCopiesArriveNeedsNoDeadNodeAndStopsNoGroup` in `internal/cluster/replica` stops the node at 30 moments.
