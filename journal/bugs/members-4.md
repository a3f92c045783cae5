# members-4: a restart as a rebuild began waited for the dead node, and could stop all writes

**Found by** a tester, as members-4.

**Showed.** One node of four was long dead. Another was stopped just before it was given the dead one's copies. It then waited for the dead one for good. With closer timing, the roster and control had no leader.

**Cause.** There were two. A node asked every holder of a group on which it was merely placed, and had no fence, since it had shared nothing with the dead node. And a learner that had stopped within the last second still seemed to keep up, so it got a vote: two of four voters were then away.

**Fix.** While a voter is away, a learner gets its vote only as it answers a heartbeat, and half a second after it was first fit for one, so that it has a fence by then. That fence outlasts other moves: a node that has been placed on a group all along counts like one that has voted there. Without that, 15 of 64 nodes that were killed as they got a vote still waited for the dead one, and with it none did.

A leader's answer to the check has its voters. If they are odd in number, the asker is not one, and most have answered in the leader's term, the group's silent holders are not asked. No later leader can have been elected, and this one has all that was committed. A change under way may add the asker, but any two quorums of an even number share a second node.

**Failed attempt.** Removing the dead voter just before the promotion never has two of four away, and passed the scripts. But in 1 of 240 random schedules a power cut came while the group had two voters, and one of them lost its disk. That group never had a leader again, though the third node had returned. A stop that ends with a restart is the lesser evil. Joint consensus has neither case, but needs a new kind of log entry and of snapshot.

**Rejected.** Going by the roster's list of voters: it trails the group's own, as [fences-2](fences-2.md) shows. Going by any follower's: a deposed leader could still count the asker's old acknowledgements.

**Cost.** Each copy of a dead node takes up to a second longer to rebuild. A node that stops within two commits of getting a vote still stops that group until it is back. A node without a vote waits if the group has no leader. The argument about terms is by reasoning; the search of moves has the rule, but no elections.

**A limit.** In the simulation, that group took no write for the minute that the node was away, and lost none. Two of its voters are down then, before the first one's copy has been replaced. A stop of any other voter has the same effect until then, and the promise is for one node at a time. The node needs no dead one in order to return.

**Test.** `TestARestartAsCopiesArriveNeedsNoDeadNodeAndStopsNoGroup` in `internal/cluster/replica` stops the node at 50 moments, and `TestANodeThatStopsAsItGetsItsVoteCanRestart` at the worst.
