# Bugs in replication and storage

## backup-1: a node of an earlier restore destroyed the running cluster

**Found by** a tester, as backup-1.

**Showed.** One archive was restored twice with the same founders. One node of the first cluster ran for 8 s beside the second. Every healthy node that it reached retired its store, and no group had a leader again.

**Cause.** The IDs of the cluster and its stores followed from the archive and the founders alone, so the write marks of two unrelated lives were compared. And a node retired on any peer's word.

**Fix.** A restored disk has a random store ID and belongs to no cluster. The founders gather as with `--create`, check that they have one origin, and the first draws the cluster's ID. Such a disk joins only a cluster that was founded with it. Joining any other was rejected: a restore of one machine at a time would have ended as the old cluster, with no word. Also, "stale" counts only from the node's own cluster, and from a store or address that it knows.

**Cost.** A restored cluster forms only once every founder has been restored and runs. An empty founder or an override no longer stands in, and a disk that is restored again after the founding must be emptied. An old disk that knows none of the present members waits until one is named in `--peers`.

**Left.** Two clusters that 0.4.0 restored from one archive keep their common ID. The second rule stops their added nodes, but a founder's disk from one looks like a founder's disk of the other. Since 0.5.0 [their lineages](../missing-facts.md#twin-clusters) tell them apart.

**Tests.** `TestNodeOfAnEarlierRestoreHarmsNobody`, `TestRestoredDisksWaitForFoundersOfTheirOwnRestore` and `TestNoStoreIsGivenUpOnAStrangersWord` in `internal/cluster/replica`. Without the fix, healthy nodes retire their stores in each.

## core-5: two nodes that restarted together could not agree on the time

**Found by** a tester, as core-5.

**Showed.** One node of three was dead, and another's clock was 5 s fast. After both live nodes restarted, every write got 429, and the status did not say why.

**Cause.** Two clocks that differ have no median, and both nodes had forgotten which was wrong.

**Fix.** Each node saves how far its clock is from the cluster's, whenever that has changed by half a second, and tells its peers. If the clocks differ and nobody knows the cluster's, they are compared again without those skews.

**Rejected.** Taking the earlier of the two. If that one is wrong, valid data is refused for good as `future_time`.

**Cost.** A new value in the store. If a clock goes wrong while both nodes are off and the third is dead, nothing can tell which, so writes still wait. The status then names the two clocks.

**A limit.** That takes a dead node and a wrong clock on a second, while one fault at a time is promised. The two see the same whichever clock moved, so any choice is a guess, and a wrong one refuses valid data for good. They refuse with 429 instead, which loses nothing. The test's last part shows it.

**Test.** `TestTwoNodesThatRestartRememberWhoseClockIsWrong` in `internal/cluster/replica`.

## core-6: a restarted node took a slow clock for the cluster's

**Found by** a tester, as core-6.

**Showed.** With one node down and one 1.5 s slow, the third came back 1.5 s slow, and right senders got `clock_skew`.

**Cause.** Of two clocks that bound the median, it took the lesser.

**Fix.** Within those bounds it keeps the clock that it has, or takes a peer's word for the cluster's.

**Cost.** None.

**Test.** `TestWithAVoterDownARestartedNodeKeepsTheClustersClock` in `internal/cluster/clock`, which fails without the fix.

## fences-1: a lingering copy could revive a lifted fence

**Found by** a reading of the fence rule, by someone who had not written it.

**Showed.** In a simulation of 10 nodes, with the marks in frames left out as the search leaves them out, an acknowledged write was lost in 6 of 6 runs that reached this order. With the marks, none was. A drained node fenced a peer and its disk was imaged. It dropped its copy, lifted the fence without that group's keepers, shared another group with the peer, and was started on the image. It came with the fix of [upgrade-6](replication.md#upgrade-6-a-restart-across-a-rebuild-waited-for-the-dead-node), and was never released.

**Cause.** After a move, the keepers of a group that the node shared only through a lingering copy could vouch alone.

**Fix.** A fence outlasts a move only if some group in which both nodes vote has kept its voters.

**Cost.** A restart waits for the fenced peer in more cases.

**Test.** `TestOnlyVotersOutlastAMove` in `internal/cluster/diskcheck`, which fails without the fix.

**Review.** A third reader went through both changes, and added a search of moves (`moves_test.go`). With the rule as it was before this fix, it finds this very loss after 194,255 states. With the fix it finds none that rests on a fence, but it found [fences-2](replication.md#fences-2-a-voter-that-the-roster-had-not-heard-of-was-not-asked). With that mended too, and the rule as [members-4](replication.md#members-4-a-restart-as-a-rebuild-began-waited-for-the-dead-node-and-could-stop-all-writes) left it, there is no loss:

| Members | Moves | First placements | States |
|---|---|---|---|
| 4 | 2 | All | 993,416 |
| 4 | 3 | One | 4,077,678 |
| 5 | 2 | One | 906,266 |

## fences-2: a voter that the roster had not heard of was not asked

**Found by** the search of moves, when it was first run. It was not shown on real processes. By reading, 0.4.0 has it too.

**Showed.** A group on A, C and D is placed on A, B and D, and makes both changes before its leader reports. A and B commit a write. B dies, and the group is placed anew without it. A starts on an old disk, asks C and D, and passes. The marks in frames, which the search leaves out, would catch most such disks.

**Cause.** A node asked the members on which a group is placed, and the voters of its last report. B was neither.

**Fix.** A learner gets a vote only once the roster lists it, and listed learners are asked. A group that is everywhere now reports the learners that are to vote.

**Cost.** Each move waits for one report, and so for the roster to have a leader. A restart waits for a dead learner until its group has dropped it.

**The rest.** The search assumes that a starting node learns the newest roster. It did not if all its witnesses were cut off from the roster. It now asks the roster's holders too; see [moves-1](replication.md#moves-1-an-old-disk-from-a-time-when-its-node-was-drained-lost-acknowledged-writes), whose test has both cases.

**Test.** `TestTheRosterListsEveryVoter` in `internal/cluster/replica`. `TestTheSearchOfMovesFindsPlantedFaults` in `internal/cluster/diskcheck` finds the loss without the rule.

## groups-1: a full disk and a restart of another node stopped the cluster

**Found by** a tester, as groups-1.

**Showed.** One node had been down to 100 MiB for 90 s, and another was away for 8 s. No lease or flow was taken, even after its return, until the disk was grown. 0.4.0 did not do this.

**Cause.** Since [storage-4](ingest.md#storage-4-disks-that-filled-in-a-lease-outage-stayed-full), an exhausted disk took any entry of a group that had no quorum without it. Those included all the raw flows that it had missed. They filled its log, which stopped control, the roster, and the lifting of the fence.

**Fix.** New entries are still taken, since they free the disk. Large ones that the others have already committed get a quarter of the free space, in each spell of exhaustion. A floor of free space was rejected: a disk that is already below it could not make up even one entry.

**Cost.** A group whose quorum needs a full node that has missed more than that waits for the other node, or for a snapshot. The count starts again when the full node restarts, from what is free then.

**Test.** `TestAnExhaustedDiskIsNotFilledByWhatItMissed` in `internal/cluster/replica`. `TestAnExhaustedDiskMakesUpALittleForAQuorum` guards the other side.

## groups-3: a node with a slow inbound link kept its leads

**Found by** a tester, as groups-3.

**Showed.** With 800 kbit/s towards one node and short round trips, nothing settled, and later all answers stood still. Status named no node.

**Cause.** A leader gave way for being behind with control only after a start. Readiness took any movement of control for catching up.

**Fix.** A node that is 10 s behind with control, while most of those that answer are not, hands over its flow logs and shards and takes none. Status names it, and `/readyz` fails once it has been 20 s behind for 5 s. If most nodes lag, none is blamed.

**Cost.** Settling still stands until the node is 10 s behind, which took 10 to 20 s in the tester's script. A ready node that needs long to catch up, as after a pause, is unready meanwhile.

**Test.** `TestANodeThatTrailsTheOthersGivesUpItsLeads` in `internal/cluster/replica`, and `TestANodeThatStaysFarBehindTheOthersIsNotReady` in `internal/serve/httpapi`.

## groups-5: the wait for a node with a hung disk had no name and no override

**Found by** a tester, as groups-5.

**Showed.** A disk hung while another node was out. That one came back and was not counted. Status blamed it, and `nodes override` was refused.

**Cause.** Only silent peers were listed as awaited. One whose disk hangs answers that it is still saving, which never counts either.

**Fix.** A peer that has answered so for 3 s is listed like a silent one, as a keeper and as a witness. The node that is held out says so too, though it hears a leader. The fence's rules are unchanged, and so the wait itself (record-2) remains.

**Cost.** None.

**Test.** `TestTheWaitForAKeeperWithAHungDiskIsNamedAndCanBeOverridden` and `TestARestartedNodeThatIsHeldOutByAHungDiskSaysSo` in `internal/cluster/replica`.

## keepers-2: beside a full disk, a node that returns empty never gets its flow logs, and no flow is taken (hang)

**Found by** a tester, as keepers-2.

**Showed.** **Promise:** R1; operating.md, Disks: flows "may wait for that one's return". Here it has returned. It takes two faults. **Steps:** default settings, 120,000 flows a second. n2 is left with 100 MiB. 50 s later n1 is stopped for 8 s, and comes back with an empty disk. **Got:** two running nodes have room, and no flow is taken for as long as I watched (70 s). n1's `/readyz` stays 503. n2 stops at 70 MiB free. Leases go on, status names n2's disk, and growing it ends the wait. **Runs:** 2 of 2. Control (n1 keeps its disk): 0 of 1. **7dcf193: 0 of 1**, but n2 had only 6 MiB left there, so a longer backlog would give groups-1. **0.4.0:** 1 of 1.

**Cause**, by reading. a flow log can put n1's new store in place of its old one only with n2's vote. `diskState.makeUp` (driver/disk.go, 6285b1b) gives n2's backlog a quarter of what is free, once for each exhaustion, even if all of it would fit.

**Open.** No change was made. The tester proposed to take the backlog if all of it fits above a floor. But a node stops taking any entries at a quarter of its reserve, and in the script it was within a few MiB of that already, so a floor gains nothing here, and a lower one is [groups-1](replication.md#groups-1-a-full-disk-and-a-restart-of-another-node-stopped-the-cluster). Growing the full disk ends the wait, and nothing is lost.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.

**Since 0.5.0** the log [frees any segment](../log-room.md), and the scripts must pass.

## keepers-3: a link that is too slow on and off moves a node's leads away and back on every spell (R4)

**Found by** a tester, as keepers-3.

**Showed.** **Promise:** R4: "A fault that comes and goes moves a lead away and back once a minute at most". One fault, default settings. **Steps:** 30,000 flows a second. Traffic towards n2 is shaped to 800 kbit/s for 18 s in every 26. **Got:** its flow log and two shards leave and return about every 26 s, at times while the link is slow again. **Runs:** seen in the output of 3 of 3 (the first two had a narrower verdict, and say "no bug"). Control (shaped throughout): 0 of 2. **7dcf193 and 0.4.0:** 0 of 1 each; they never move.

**Cause**, by reading. `gauge.trails` (replica/vitals.go, 7605f15) has one threshold and no memory, and does not set back `Peer.trustedAt` as slowness does. So `passLead` returns a lead after `steadyFor`, 2 s.

**Fix.** Each node reads from the roster which member trails, and puts it on the same probation as a slow one. That only delays the return of its leads. It can still take over from a failing leader, which a probation that the node kept for itself would have prevented.

**Cost.** Leads return up to a minute after it has caught up.

**Test.** `TestALeadDoesNotFollowEachSpellOfTrailing` in `internal/cluster/replica`.

## keepers-5: a flood of lease events that overloads all nodes alike keeps moving leads, and status blames one node's link or disk

**Found by** a tester, as keepers-5.

**Showed.** **Promise:** R3; operating.md: "Nothing moves when all nodes are equally slow or overloaded". It takes overload and no fault. **Steps:** default settings. Three nodes share one core. Twelve sources each send requests of 40,000 lease events for 80 s; most get 503. **Got:** 72, 104 and 77 changes of leader in status in 95 s (96 and 72 leads given up in the logs, where counted), with no slow spell. Status says on and off that one node "is far behind with the control log ... its link or disk may be too slow or too full". Probes were hardly refused (0 and 1). **Runs:** 3 of 3, and one away-and-back under a lighter flood. Not with a core for each node, which carries this flood (0 of 1), nor with two clusters on one core (20 changes, against 15 on 7dcf193). Control (400 events a request): 0 of 1. **7dcf193: 0 of 3** (0, 9 and 0 changes). **0.4.0: 0 of 1** (6). The cores were shared with other testers, so load differed between runs; the old run with 9 changes was as overloaded as the new ones.

**Cause**, by reading. `reportTrouble` (replica/vitals.go, 7605f15) sets `trails` when its own lag passes 10 s and the roster shows no `Lag` for the others. They may be 9 s behind, or not have reported yet. Leads then return in 2 s, as in keepers-3.

**Fix.** A node also reports that it is 3 s behind. One that is 10 s behind is blamed only if most others are not even that far. With [keepers-3](replication.md#keepers-3-a-link-that-is-too-slow-on-and-off-moves-a-nodes-leads-away-and-back-on-every-spell-r4)'s probation, the script saw no move.

**Cost.** A node with a slow link keeps its leads while most others are 3 s behind too. Each node makes two more roster entries in a spell of 3 s without control's ticks.

**Test.** `TestANodeIsNotBlamedBesideOthersThatAreNearlyAsFarBehind` in `internal/cluster/replica`.

## members-1: an empty disk at a new address kept a stopped cluster down

**Found by** a tester, as members-1.

**Showed.** Three nodes were stopped, and one came back empty at another peer address. The other two waited for it to confirm their disks, and it waited for them to admit it.

**Cause.** A witness was asked only at the address of its old store. Only the roster could change that, and the roster's voters were waiting.

**Fix.** A node notes where another store has answered under a member's name. While the member's own store is gone and owes an answer, the question goes there too.

**Cost.** A node with an empty disk, under the name of a member that is only cut off, and at an address in `--peers`, is taken for that member's successor. That loses nothing unless a disk is also old.

**Test.** `TestAnEmptyDiskAtANewAddressEndsAStopOfAllNodes` in `internal/cluster/replica`.

## members-3: a node that met itself could not go back to 0.4.0

**Found by** a tester, as members-3. It came with the fix of [upgrade-2](replication.md#upgrade-2-nodes-that-came-back-at-new-addresses-never-found-each-other), and was never released.

**Showed.** One node was upgraded too early, and its `--peers` named it by another spelling. It marked its store as the new release's.

**Cause.** It greeted that address, and took its own frame for a peer's of its release.

**Fix.** A node that knows its cluster drops the frames of its own opening.

**Cost.** None.

**Test.** `TestANodeAmongAnotherReleaseSaysSoAndCanGoBack` in `internal/cluster/replica`, whose node now reaches itself under an alias.

## members-4: a restart as a rebuild began waited for the dead node, and could stop all writes

**Found by** a tester, as members-4.

**Showed.** One node of four was long dead. Another was stopped just before it was given the dead one's copies. It then waited for the dead one for good. With closer timing, the roster and control had no leader.

**Cause.** There were two. A node asked every holder of a group on which it was merely placed, and had no fence, since it had shared nothing with the dead node. And a learner that had stopped within the last second still seemed to keep up, so it got a vote: two of four voters were then away.

**Fix.** While a voter is away, a learner gets its vote only as it answers a heartbeat, and half a second after it was first fit for one, so that it has a fence by then. That fence outlasts other moves: a node that has been placed on a group all along counts like one that has voted there. Without that, 15 of 64 nodes that were killed as they got a vote still waited for the dead one, and with it none did.

A leader's answer to the check has its voters. If they are odd in number, the asker is not one, and most have answered in the leader's term, the group's silent holders are not asked. No later leader can have been elected, and this one has all that was committed. A change under way may add the asker, but any two quorums of an even number share a second node.

**Failed attempt.** Removing the dead voter just before the promotion never has two of four away, and passed the scripts. But in 1 of 240 random schedules a power cut came while the group had two voters, and one of them lost its disk. That group never had a leader again, though the third node had returned. A stop that ends with a restart is the lesser evil. Joint consensus has neither case, but needs a new kind of log entry and of snapshot.

**Rejected.** Going by the roster's list of voters: it trails the group's own, as [fences-2](replication.md#fences-2-a-voter-that-the-roster-had-not-heard-of-was-not-asked) shows. Going by any follower's: a deposed leader could still count the asker's old acknowledgements.

**Cost.** Each copy of a dead node takes up to a second longer to rebuild. A node that stops within two commits of getting a vote still stops that group until it is back. A node without a vote waits if the group has no leader. The argument about terms is by reasoning; the search of moves has the rule, but no elections.

**A limit.** In the simulation, that group took no write for the minute that the node was away, and lost none. Two of its voters are down then, before the first one's copy has been replaced. A stop of any other voter has the same effect until then, and the promise is for one node at a time. The node needs no dead one in order to return.

**Test.** `TestARestartAsCopiesArriveNeedsNoDeadNodeAndStopsNoGroup` in `internal/cluster/replica` stops the node at 50 moments, and `TestANodeThatStopsAsItGetsItsVoteCanRestart` at the worst.

## members-5: a node whose copies had been rebuilt waited for a dead one

**Found by** a tester, as members-5.

**Showed.** A node was down until its copies were rebuilt. Another died. The first then waited for it for good, so nothing was rebuilt.

**Cause.** The stale copies on its disk made all their holders its witnesses, and it had been down when the fences went up.

**Fix.** That of [members-4](replication.md#members-4-a-restart-as-a-rebuild-began-waited-for-the-dead-node-and-could-stop-all-writes): the groups' leaders show that it has no vote. It asks again each second, since they may be starting too.

**Cost.** None beyond that.

**Test.** `TestANodeWhoseCopiesWereRebuiltNeedsNoDeadNode` in `internal/cluster/replica`.

## moves-1: an old disk from a time when its node was drained lost acknowledged writes

**Found by** a tester, as moves-1.

**Showed.** A drained node's disk was copied. The node was resumed and took writes, and then started on the copy, beside a roster voter that had been dead all that time. After enough starts it voted with empty logs. Four nodes counted 0 of 200 flows, and nine counted 990 of 1,000 and said healthy.

**Cause.** A node whose view gave it no group passed its check on the word of any one roster voter, whose view could be as old. It then had no floors, and each pass raised its boot mark.

**Fix.** Such a node asks all the roster's holders. It passes when all have answered, or when the answers show a leader that most voters still follow. Either way it has learnt of its groups by then, and asks their holders. The survey's special case of one witness is gone.

**The rest.** A node that did hold groups asked only their holders, and those could be as out of date. On twelve real nodes, one node's two witnesses were stopped, and it gained a flow log. Started 15 times on its old disk beside them, it passed, and elected a lagging copy. The cluster forgot 9 of 80 acknowledged batches, counted their repeats again, and said healthy (2 of 2 runs).

So every node now asks the roster's holders in that way. Each later view was committed by most of them, or of their successors, whom the newer view then names. With that the same steps count exactly.

**Rejected.** Surveying again when a view brings a new group. Every move does that, so each would wait for a dead node. And a witness can know of a group's new voter without any new view.

**Cost.** A node waits at its start while the roster has a missing voter, which no fence answers for, and no leader. At first the voters also had to be odd in number, but a drain beside a dead voter keeps them even for minutes, and that matters only to a node that may have a vote there.

**Assumed.** A witness gives the view that it has applied, which may trail its log. All the roster's voters would have to trail it for as long as a whole move takes. The searches do not model that.

**Tests.** `TestADiskThatHoldsNothingDoesNotPassOnTheWordOfAVoterAsOutOfDate` and `TestAnOldDiskDoesNotPassOnTheWordOfWitnessesThatHaveMissedAMove` in `internal/cluster/replica`. Without the fix the node passes. `TestANodeThatHoldsNothingNeedsNoDeadVoter`, `TestARosterThatIsHeldInMidMoveHoldsUpNoRestart` and `TestANodeThatSharesNothingWithTheRostersVotersNeedsNoDeadOne` bound the cost.

## moves-2: a voter that restarted as a move began waited for a long-dead node

**Found by** a tester, as moves-2.

**Showed.** One of four nodes was dead. A second stopped within half a second of a drain, and at its start waited for the dead one. No write was taken.

**Cause.** The move made a newcomer a keeper of the node's fence, and every keeper of a group placed before the fence had to vouch. The newcomer had not begun to, and it begins only for a node that has passed its check.

**Fix.** Of such a group only the voters must vouch, if it has any besides the two. They are some of those who had to before, and any lifting has waited for each.

**The rest.** On seven simulated nodes, a newcomer became a voter of the roster, or a keeper through another group, before it had vouched. A voter that stopped 0.15 to 1 s after the drain still waited for the dead node. The voters of any one group that has kept them were keepers at every lifting, so only those of the group that has been shared for longest must now vouch. After that no restart waited, in sweeps of the moment on 7 and 12 nodes, with fast and slow disks.

**Cost.** A fence may rest on a single keeper, as it always does on three nodes.

**Test.** `TestAVoterThatRestartsAsAMoveBeginsNeedsNoDeadNode` in `internal/cluster/replica`. Without the fix 8 of its 40 moments hang, and 4 of the 6 in `TestARestartAsNewKeepersArriveNeedsNoDeadNode`. The searches in `internal/cluster/diskcheck` pass unchanged, also with three moves and with five members.

## moves-3: an empty disk at an address that no peer listed could not end a wait

**Found by** a tester, as moves-3.

**Showed.** After a stop of all three nodes, one came back empty at a new address. The others waited for it at the old one, and it could not join until they ran.

**Cause.** A node learnt of a member's new store only from the answers to its own greetings, which go to listed addresses.

**Fix.** It also learns from a request to join, if that names the member's store as the one to replace. As before, the new address is asked only once the old one is silent.

**Cost.** None measured.

**Test.** `TestAnEmptyDiskAtAnAddressThatNoPeerListsEndsAStopOfAllNodes` in `internal/cluster/replica`. Without the fix no node gets ready.

## moves-4: when one node's clocks leapt ahead, another adopted its time

**Found by** a tester, as moves-4. The fix of core-1 caused it.

**Showed.** With one of three nodes down, a follower's wall and monotonic clocks leapt an hour. The node with the right clock followed, and answered 0 flows with `stale: false`.

**Cause.** By the clocks alone, a peer's leap looks like this node's own suspension.

**Fix.** A welcome also says how long its sender has run, by its count of ticks. A node takes itself to have been suspended only if the peer ran for most of the time that it gained. Otherwise only the median of the voters moves the clock, and a voter whose time is over 2 s ahead does not confirm it.

**Cost.** One more field in a welcome. If only two voters run and one has leapt, the other can't rule out that it was suspended while its peer was paused. It keeps its time, but marks answers stale and has requests that seem ahead retried, until the third is back.

**Test.** `TestOneNodeWhoseClocksLeapMovesNoOthers` in `internal/cluster/replica`. Without the fix the right node is an hour ahead.

## ops-2: a node whose disk filled first stayed full

**Found by** a tester, as ops-2.

**Showed.** After a lease outage all settled, but one node stayed at 119 MiB and its flow logs on two copies.

**Cause.** It dropped the entries that would have released its log, and the leaders, which had room, had no reason to send a snapshot.

**Fix.** A follower says in its heartbeats that it keeps entries on an exhausted disk. The leader offers a snapshot once its base has passed all that the follower has. Below 64 MiB, with over 128 MiB of log kept, such a node takes no entries that the others can commit without it, but for the roster's. So there is room for that snapshot after an outage of any length.

**Cost.** Below 64 MiB that node's answers are stale. The heartbeat's note has a field more.

**Test.** `TestALoneExhaustedDiskIsFreedWhenItsEntriesAreReleased` and `TestALoneExhaustedDiskKeepsRoomToBeFreed` in `internal/cluster/replica`.

## record2-7: links that dropped only large packets stopped all answers and finality

**Found by** a tester, as record2-7.

**Showed.** Packets of over 1,400 bytes between one node and its peers were dropped, under a light load. Every node's answers stood still until the fault ended, and status named no node.

**Cause.** Heartbeats have a connection of their own, and are small. So the node seemed well, and kept leads in which no entry could reach a quorum.

**Fix.** A connection that TCP backs off on, while a new one can be made, was already replaced. Now that also puts 9,600 bytes of filler before the next control frame to that peer. On such a path the control connection then sticks too, and so does each that replaces it. The link is down as a whole, and the rules for a broken link or a cut-off node apply.

Having the leader step aside was rejected. The node would get its leads back whenever a group was idle, its large calls would still hang, and status would still name nobody.

**Cost.** Nothing on a sound link. On a lossy one, 9,600 bytes each time that a connection is replaced. The peer protocol has a new frame, within version 5. Only Linux tells that TCP is backing off.

**Test.** `TestAPathThatDropsLargePacketsCarriesNoHeartbeatsUntilItIsMended` in `internal/cluster/mesh`. Without the fix the heartbeats never stop.

## record-2: two healthy nodes of three refuse all writes

**Found by** a tester, as record-2. The wait stays, and the status is fixed.

**Showed.** B is paused for 6 s, K dies, and B resumes. A and B take no write until K is back. B's status said that B was not answering, and A's said so too.

**Cause.** A has a fence against B, for which K's disk vouches. A counts B only once K has withdrawn. The roster, which has no leader, still has B as silent.

**The wait.** Someone who had not written [the argument](../fences.md) tried to refute it, and it stands. Take two runs in which B is out and K then stops. In one, A stops too, and both return, so they must serve. In the other, A and B commit a write, B dies, and A returns on an image from before it. A and K have the same disks in both. So either the first waits or the second never writes. These ways round it fail:

| Idea | Why not |
|---|---|
| A records the lifting on B's disk | B is dead when it matters |
| A writes it in its own log, or in a second file | The old image has neither |
| K stops vouching when it restarts | If K was only cut off, it has not restarted. And a power cut of A and K would wait for B |
| K's word expires, and A waits for that | A suspended machine's clocks stand still ([core-1](ingest.md#core-1-a-node-that-had-been-suspended-ran-on-an-old-clock)), and the same power cut would wait |
| A and B write, and mark those writes as unconfirmed | A batch is saved when it is acknowledged |
| Fences go up later | The same case after a longer pause, and restarts wait meanwhile |

**Fix.** A's welcome tells B whom it awaits. Both say `node B is back, and counts once K has recorded that`, in place of `node B is not answering`.

**Cost.** None.

**Test.** `TestBothNodesSayWhyOneThatIsBackDoesNotCount` in `internal/cluster/replica`. The script of the wait is expected to fail.

## replicas-1: a retired store kept the new one from fitting

**Found by** a tester, as replicas-1.

**Showed.** A damaged node whose disk was over half full never caught up.

**Cause.** The old store was deleted only once the new one was whole.

**Fix.** Under disk pressure it is deleted as soon as every group has a current quorum and a whole copy.

**Cost.** On such a disk the old files are no longer there, should a second node fail during the rebuild.

**Test.** `TestARetiredStoreMakesRoomForTheNewOne` in `internal/cluster/replica`.

## replicas-2: status was healthy while another node's disk was full

**Found by** a tester, as replicas-2.

**Showed.** Only the full node's own status told, so a rolling restart went on and ingest stopped.

**Cause.** Disk pressure never reached the roster.

**Fix.** Each member reports it there, and every node lists it as a problem. The forecast of how long the disks last is unchanged.

**Cost.** One roster entry for each change.

**Test.** `TestEveryNodeNamesAFullDisk` in `internal/cluster/replica`.

## sim-417: a group never recovered when the only copy of its log's tail was damaged

**Found by** a test: `TestSimulation` in `internal/cluster/replica`, with seed 417.

**Showed.** One follower was cut off and the leader's disk was slow, so entries 78 to 121 were saved on the other follower alone, and never committed. After a power cut, entry 89 was damaged there. That node had the longest log, was elected, and could replicate nothing. Only one disk had failed, so this is within the promises.

**Cause.** Three waits held each other. The leader sent no batch that had an unreadable entry. The others had taken its last entry as their floor, and could elect nobody else. And its store was not given up, since the roster had a copy on record as lagging, and only a leader that has committed can correct that.

**Fix.** The leader sends the entries before the unreadable one. If that entry is uncommitted, and a majority of followers answer and have got no further for 3 s, it yields. It falls silent, stands for no election, and as a witness reports only what it could pass on. The floors then come down by the usual survey, another is elected, and Raft overwrites the tail.

With one failed disk this loses nothing: the other disks are sound, so they need no floor, and the damaged node still votes by its whole log. The rules in `diskcheck` are unchanged, and its searches pass with CI's bounds. They do not model a damaged entry.

Giving up the store was rejected. It throws away every other group's copy too, and needs the roster, which may be the group that is stuck.

**Cost.** With two failed disks, an old one and this one, the entry may have been committed. If the leader knows that, the group still waits. If a power cut took that knowledge too, the nodes see just what they see with one failed disk, and go on without the entry and those after it. That already happened whenever no copy was on record as lagging.

**A limit.** A group of two voters still waits, since it can elect nobody without the damaged node's vote; the simulation shows that. But a move adds a voter before it removes one. A group has two only after a store was lost or a dead node removed, until that copy is rebuilt, so the damage is a second failed disk. The runbook has the way back.

**Tests.** `TestAGroupGoesOnWithoutAnUncommittedEntryThatCannotBeRead` and `TestAStormThatLeavesATailOnOneDamagedDiskEnds`, which both fail without the fix, and `TestAGroupWaitsRatherThanDropACommittedEntryThatCannotBeRead`. Seeds 1 to 600 of `TestSimulation` pass.

## storage-1: one zone held three of control's five votes

**Found by** a tester, as storage-1. It is [upgrade-1](replication.md#upgrade-1-one-zone-of-three-held-most-votes-of-control-and-the-roster), which has the cause, the fix and the test.

## storage-2: a block that the disk could not read was not damage

**Found by** a tester, as storage-2.

**Showed.** After EIO on one node no window settled anywhere, while all said healthy. In the newest log file it made the node exit at every start.

**Cause.** Only a failed checksum or a missing file counted as damage.

**Fix.** The file layer marks a read, open or listing that fails twice, 20 ms apart, with EIO, EBADMSG or EUCLEAN as damage, for every kind of file.

**Cost.** A device that fails reads for longer and then takes writes costs its node a rebuild.

**Test.** `TestOnlyAReadThatTheDiskFailsTwiceIsDamage` in `internal/cluster/platform`, and `TestALogThatTheDiskCannotReadAtAStartIsReplaced` in `internal/cluster/replica`.

## storage-3: damage lay unseen until the next fault ended the cluster

**Found by** a tester, as storage-3.

**Showed.** One node had flipped bits in an older log file, and all said healthy. When another came back with an empty disk, every group lost its quorum for good.

**Cause.** Nothing read kept entries or snapshots until a peer needed them. The node then retired its whole store at once, although its vote was needed.

**Fix.** A scrubber reads snapshots, the log's heads and needed entries, and the identity is checked each minute. Damage is mended by a new snapshot where that can do it. Otherwise the node reports it to the roster, hands over its lead, goes on voting, and retires only in its turn: when every group has a quorum and a whole copy without it. Fetching single entries from a peer was not done, since it needs a new kind of record. So a group that is damaged on all three nodes stays damaged, and status says so.

**Cost.** Up to 10 MiB/s of reads. A rebuild starts 5 s later. The roster's `Trouble` has new fields.

**Test.** `damage_test.go` in `internal/cluster/replica`: `TestDamageThatNobodyReadsIsFound`, `TestADamagedStoreStaysWhileAnEmptyDiskNeedsItsVote`, `TestTwoDamagedStoresAreRebuiltInTurn` and others.

## storage-6: a new store never rejoined once the first members had left

**Found by** a tester, as storage-6.

**Showed.** Two of three founders were replaced. The third then found its log damaged, and waited for good to be admitted.

**Cause.** It asked only `--peers` and the members in its identity's view. It turned to those who wrote to it only if it had no view at all.

**Fix.** Any store that is joining greets a member of its cluster that writes to it, and so learns the newest view.

**Cost.** None.

**Test.** `TestADamagedStoreRejoinsAfterAllThatItFirstMetHaveLeft` in `internal/cluster/replica`. Without the fix, it waits.

## storage-7: founders that kept `--create` started a second cluster

**Found by** a tester, as storage-7. It is the same bug as [upgrade-4](replication.md#upgrade-4-and-storage-7-founders-with-new-disks-founded-a-second-cluster), whose file has its cause, fix, cost and test.

## storage-9: nodes that swapped addresses never found each other

**Found by** a tester, as storage-9. It is [upgrade-2](replication.md#upgrade-2-nodes-that-came-back-at-new-addresses-never-found-each-other), which has the cause, the fix and the test.

## storage-10: snapshots never crossed a slow link

**Found by** a tester, as storage-10.

**Showed.** Behind 16 Mbit/s, an empty node fetched 174 MB in 95 s, and installed none of its 18 MB.

**Cause.** Every group asked for 2 MiB at once, and gave up after 3 s. Late pieces were thrown away. The leader also withdrew an offer after 5 s without a request.

**Fix.** A node asks for four pieces at a time, and waits 30 s for each. Its heartbeats' responses say that it is fetching, which keeps the offer open. Lost frames and dead peers are noticed as before.

**Cost.** A source that answers but whose disk hangs is given up after 90 s, not 9 s, and holds one of the four turns meanwhile. A link under about 2.3 Mbit/s was still too slow, so since 0.5.0 pieces fall to 32 KiB after a timeout, and double while they come quickly. `TestALargeFileCrossesANarrowLink` has 100 kbit/s.

**Test.** `TestSnapshotsCrossASlowLink` in `internal/cluster/replica`. Without the fix, the node never catches up.

## tally-1: a restart of the majority dropped the hold for a partition

**Found by** a tester, as tally-1.

**Showed.** One node was cut off with a new probe. About one restart in five of both other nodes let a minute of windows close, and 40 to 61 flows were late.

**Cause.** The hold is in the leaders' memory, and a new process took the node for reachable until its first dial timed out, after 3 s.

**Fix.** A silent node counts as cut off while this process's first dial of it is under way. Later dials don't count so, or each retry of a node that is only stopped could begin a hold.

**Cost.** A leader that looks during its first dial of a stopped node holds windows for `close-delay`.

**Test.** `TestAPeerMayBeCutOffUntilItsFirstDialEnds` in `internal/cluster/mesh`. The tester's script passed ten restarts.

## tally-3: `/readyz` was 200 on a restarted node that had not caught up

**Found by** a tester, as tally-3.

**Showed.** A check in the first 0.2 s of a node that had founded no group got 200, which then stayed. A record check had seen this once before.

**Cause.** The node published a status with no groups, and no other until it heard a leader. Readiness found no group that was behind.

**Fix.** It publishes again as it opens each group that is everywhere.

**Cost.** None.

**Test.** `TestARestartedNodesStatusHasGroupsToCatchUpWith` in `internal/cluster/replica`.

## tools-1: a snapshot of many files froze its receiver

**Found by** a tester, as tools-1.

**Showed.** With 30 days of fine history, a node that needed snapshots stood still for 28 to 54 s.

**Cause.** The offered files were compared with the node's own by a scan inside a scan, on the loop's lane.

**Fix.** A set.

**Cost.** None.

**Test.** `TestTheFilesOfALongHistoryAreComparedQuickly` in `internal/cluster/driver`. It takes 0.2 s, and without the fix is given up after 20 s.

## tools-2: a node upgraded alone waited without saying why, and could not go back

**Found by** a tester, as tools-2.

**Showed.** One node of three was restarted with the new release. It said that it waited for its peers to confirm its disk, and 0.4.0 then refused its directory.

**Cause.** The refusal of another protocol version reached only the log. The identity was marked with the new version as the store was opened.

**Fix.** The status names the addresses at which another release runs. The identity is marked when the first frame comes, or at an override, and nothing is added to the store before either.

**Cost.** The upgrade still takes a stop of all nodes. Two upgraded nodes that meet can't go back.

**Test.** `TestANodeAmongAnotherReleaseSaysSoAndCanGoBack` in `internal/cluster/replica`. `TestAPeerOfAnotherReleaseIsNamedWhileItRuns` in `internal/cluster/mesh`.

## tools-3: a node without the leases was given a flow log to lead

**Found by** a tester, as tools-3.

**Showed.** A node came back with an empty disk. After 4 s it led a flow log, which acknowledged batches and counted none until 2 GB of leases were copied. Every node's answers stood still for 15 s.

**Cause.** Whether a replica was fit to lead depended on its own group alone.

**Fix.** It is also unfit while its node is catching up with a group that is everywhere. It is handed no lead, and passes on one that it wins after 2 s. With 1 s, a new cluster of 12 moved a lead for nothing, since a learner there has one heartbeat a second.

**Cost.** The other nodes lead more until the copy ends.

**Test.** `TestANodeLeadsNothingUntilItHasWhatIsEverywhere` in `internal/cluster/replica`. Without the fix, the node leads.

## upgrade-1: one zone of three held most votes of control and the roster

**Found by** two testers, as upgrade-1 and storage-1.

**Showed.** Two nodes were added to one of three zones. When that zone was lost, leases were refused and nothing was rebuilt.

**Cause.** Five active members meant five voters, whatever their zones.

**Fix.** By version 2 of the placement rules, three voters stay if one zone would hold three of five and there are three zones. Earlier commands replay by their own rules, and the first new one mends an existing cluster.

**Cost.** Such a cluster's control survives the loss of one voter, not of any two.

**Test.** `TestUnevenZonesHoldNoMajority` in `internal/cluster/roster`. Without the fix, one zone has three votes.

## upgrade-2: nodes that came back at new addresses never found each other

**Found by** two testers, as upgrade-2 and storage-9.

**Showed.** After a stop of all nodes, two started on other ports. Each waited for the other, though `--peers` named both.

**Cause.** A member used only the addresses in its view, and a new one reaches the roster only once that runs.

**Fix.** A node that has had no roster leader for 2 s also greets the addresses in `--peers`. The answers' frames show who is where.

**Cost.** Nodes pass no addresses on, so `--peers` must name those that moved.

**Test.** `TestNodesThatAllMovedFindEachOtherThroughTheirPeers` in `internal/cluster/replica`. Without the fix, writes are refused.

## upgrade-4 and storage-7: founders with new disks founded a second cluster

**Found by** two testers, as upgrade-4 and storage-7.

**Showed.** The three founders of a larger cluster came back with empty disks and `--create`. Within a second they were a new cluster, which acknowledged flows that the real one never got.

**Cause.** Founders asked only each other. They heeded the members that wrote to them after 5 s, and founded in under one.

**Fix.** An empty founder is ready only when no cluster has written to it for 5 s, and it greets any member that does at once. Members greet the silent each second, and everybody while the roster has no leader, since then nothing else goes to a drained node.

**Cost.** A new cluster takes 5 s longer to form, except under `leasemap up`, which knows that its own is new. A running node of a lost cluster keeps its founders' addresses from founding another.

**A limit.** It takes the loss of every founder's disk at once, and a partition, where one disk at a time is promised. On six real nodes, with three paused, the emptied founders formed a healthy cluster of their own. If no living member can reach any founder, they see just what they saw at their first start, and no rule can tell the two apart. Lease sources then notice the other ID (see backup-5).

A second reader found no way round that. The founders' disks, flags and messages are the same in both cases, so whatever founds the first cluster founds the second. A longer wait only needs a longer cut. What would tell them apart is an input that is given once, such as a separate command to create the cluster. Every documented way to start one passes `--create` at each start, so that is a change for a release that may break them. Until then, dropping `--create` after the first start closes the case.

**Test.** `TestFoundersWithNewDisksRejoinTheLivingCluster` in `internal/cluster/replica`, with and without a leader. Without the fix they are in a second cluster.

**Noticed.** `TestCallFindsANewLeaderBeforeTheRosterDoes` failed when its cluster formed 5 s later. It holds only if the caller's last greeting to the dead leader is overdue; otherwise the call ends as "the leader changed", which is safe. Seed 5 of `TestSchedules` failed too: its senders start on a fixed clock, 5 s in, so one stated progress past events that it had not yet been given. Both packages do their first founding without the wait, so their tests keep their timing.

## upgrade-6: a restart across a rebuild waited for the dead node

**Found by** a tester, as upgrade-6.

**Showed.** One node of five was dead and recorded as out. Another was stopped while `--rebuild-after` ran out, and then waited for the dead one for good. Their groups had no leader.

**Cause.** A fence was void once any shared group was placed anew, and only a running node renews it.

**Fix.** What matters is that some keeper has been one ever since the fence was written, for then any lifting has waited for it. A group that can't move keeps its voters, so the roster now records since when a group has had them. The keepers that must vouch are those of the groups that have kept their voters, or else their placement. Other groups neither help nor void the fence. Also, a group is not placed anew while most of its voters are silent.

**Failed attempts.** That last rule alone passed the tester's script, but a node stopped 17, 18 or 19 s into a wait of 20 s still hung, as it did not yet count as silent. Going by the voters while any other change voided the fence hung at 18 s: the stopped node had been given a copy of another of the dead one's groups.

Comparing the voters as lists hung in 1 of 150 simulated restarts, since a group lists them in another order after its first change. As sets, none of 300 hung.

**Cost.** During a move, fewer keepers may vouch, but never fewer than on three nodes. A fence is still void if every shared group has changed both its placement and its voters since it was last renewed.

**Test.** `TestARestartAcrossARebuildNeedsNoDeadNode` in `internal/cluster/replica` stops the node at 34 moments. In `internal/cluster/diskcheck`, `TestWhoeverMustVouchWasAKeeperAtAnyLifting` checks the rule over random histories of the roster, and [the search of moves](replication.md#fences-1-a-lingering-copy-could-revive-a-lifted-fence) over every order.

## upgrade-9: a node went on reading a copy that its group had left out

**Found by** a tester, as upgrade-9.

**Showed.** A node crashed while copies moved. A healthy node's answers then lacked every later flow of one shard.

**Cause.** A copy that has moved is kept until all voters have saved the change, as its vote may be needed. It got no entries, but stayed current, and reads prefer the node's own copy.

**Fix.** A copy that the roster no longer lists here is kept for its vote alone. It is not current, serves no read, and is left out of routing, health and readiness.

The test then showed that such a node, if restarted, waited for the dead one. It counts that group's voters among its keepers, but they don't count it among theirs, and so never asked for its fence. A node now also asks a peer that has named a fence against the same node. The rules for vouching and excusing are unchanged.

**Cost.** None.

**Test.** `TestACopyThatItsGroupLeftOutIsNeitherReadNorCounted` in `internal/cluster/replica`. Without the fix, the read lacks acknowledged entries.

## upgrade-11: a drained node never learned a peer's new address

**Found by** a tester, as upgrade-11.

**Showed.** It refused the flows of that peer's log, and said that it was healthy.

**Cause.** The roster's address was taken only for a peer that had never been heard, and this peer had no reason to write.

**Fix.** It is also taken whenever it changes.

**Cost.** None.

**Test.** `TestADrainedNodeLearnsANewAddress` in `internal/cluster/replica`. Without the fix, writes keep failing.

## upgrade-12: each new roster leader started --rebuild-after again

**Found by** a tester, as upgrade-12.

**Showed.** With the leader restarted every 12 s, a rebuild due at 20 s had not begun after 51 s.

**Cause.** A silence was timed from the start of the leader's term.

**Fix.** The roster records when it began, by the cluster's clock. A new leader goes by that, once it has itself missed the member for 3 s.

**Cost.** Time in which all nodes were stopped counts too, for a member that was silent before.

**Test.** `TestANewRosterLeaderDoesNotPutOffARebuild` in `internal/cluster/replica`. Without the fix, the member is still active.

## whole-1: a node with a disk of 10 operations a second got its leads back, and stalled corrections

**Found by** the whole check of `docs/promises.md`, as its run `disk-10iops-control`.

**Showed.** In one run of `disk-10iops -at-control`, on a busy machine, the node was slow for 1.5 s and had its leads back 7 s later. Corrections then waited for up to 94 s, until the fault ended, and finality stood for 57 s. New edges were on time. The same fault passed on another node, and flapping.

**Cause.** By reading: only writes count towards slowness, and they stayed under half a second. A flow log's new leader must read its unsettled flows back, past the page cache, before it can correct any.

**Fix.** [Reads count too](../starved-nodes.md), and cost the leads for a minute. A limit on how long corrections wait would also move leads under an overload that all nodes share.

**Cost.** None.

**Test.** `TestReadsAreTimedByTheDisksPaceAndNotByTheirQueue`, `TestSlowReadsAreASymptomOnlyOnceThisNodesOwnAreForgotten`, and that run of the whole check.
