# upgrade-6: a restart across a rebuild waited for the dead node

**Found by** a tester, as upgrade-6.

**Showed.** One node of five was dead and recorded as out. Another was stopped while `--rebuild-after` ran out, and then waited for the dead one for good. Their groups had no leader.

**Cause.** A fence was void once any shared group was placed anew, and only a running node renews it.

**Fix.** What matters is that some keeper has been one ever since the fence was written, for then any lifting has waited for it. A group that can't move keeps its voters, so the roster now records since when a group has had them. The keepers that must vouch are those of the groups that have kept their voters, or else their placement. Other groups neither help nor void the fence. Also, a group is not placed anew while most of its voters are silent.

**Failed attempts.** That last rule alone passed the tester's script, but a node stopped 17, 18 or 19 s into a wait of 20 s still hung, as it did not yet count as silent. Going by the voters while any other change voided the fence hung at 18 s: the stopped node had been given a copy of another of the dead one's groups.

Comparing the voters as lists hung in 1 of 150 simulated restarts, since a group lists them in another order after its first change. As sets, none of 300 hung.

**Cost.** During a move, fewer keepers may vouch, but never fewer than on three nodes. A fence is still void if every shared group has changed both its placement and its voters since it was last renewed.

**Test.** `TestARestartAcrossARebuildNeedsNoDeadNode` in `internal/cluster/replica` stops the node at 34 moments. In `internal/cluster/diskcheck`, `TestWhoeverMustVouchWasAKeeperAtAnyLifting` checks the rule over random histories of the roster, and [the search of moves](fences-1.md) over every order.

**The void fence** has not been shown. With one of five or six nodes dead, it and in half the runs a second node were drained, and a third was killed up to 3 s into the moves. That one came back in all of 500 simulated runs, and in 12 of 12 with real nodes and both drains.

A second attempt aimed at the one moment that reading leaves. The node was killed while every group that it still shared with the dead one had four voters, and another holder was drained within 2 s. It came back in all 59 simulated runs that reached that moment.
