# Bugs in ingest and finality

## admin-11: in a planned move, the new cluster's windows lacked a late probe's calls with no notice

**Found by** a tester, as admin-11.

**Showed.** A backup was restored beside the old cluster, and two probes went over 40 s apart. The first made that time watched. The second's calls of that time had gone to the old cluster, and the windows were final without them.

**Cause.** A run's missing first batches were marked only from its `watching_since`, which senders move up to their last acknowledgement.

**Fix.** If a run's first 8 batches or more never come to a log that is under 25 hours old, the time from the log's start gets `flows_lost` too. An older log may have forgotten the run, so it marks as before.

**Cost.** The notice comes when the missing batches are passed over, after `silence`, and may be added to final windows. A run that really loses its first 8 batches in a log's first day marks more time than it missed. A probe that moves after over a day, or has sent under 8 batches, is not noticed.

**Test.** `TestTimeBeforeARunMovedHereIsMarked` in `internal/ingest/flowlog`.

## admin-12: a restored cluster's hold ended after `silence`, and not `outage-pause`

**Found by** a tester, as admin-12.

**Showed.** With `outage-pause` at 120 s and `silence` at 15 s, a probe that came 60 s after the first had its spool late.

**Cause.** The sign of an earlier cluster was a run whose first batch was still awaited, and that wait ends after `silence`.

**Fix.** The sign is a run that has batches here, but not its first.

**Cost.** None.

**Test.** `TestALogStillReplacesAClusterOnceTheMissingStartIsPassedOver` in `internal/ingest/flowlog`.

## backup-3: a lower retention deleted history without `--yes`

**Found by** a tester, as backup-3.

**Showed.** `settings set retention 1d` exited 0 and deleted 1,000 late flows and an ended lease of five days before. With over 4,320 spans of watched time, it deleted four days of final windows the same way.

**Cause.** What would go was judged by the record of watched time alone. That lacks late flows and leases, and forgets its oldest spans.

**Fix.** The node asks what is stored. Each shard lists its hours, from a replica that has all flows acknowledged before the command. The lease table gives its oldest ended lease. If any of them can't say within 4 s, the change needs `--yes`. `fine-retention` is judged the same way. An order whose ticket said that nothing would go is judged again as it arrives.

**Cost.** Lowering one of these settings waits for the shards' next step, and may read two files of the lease archive. Two guesses err towards asking for `--yes`: an archived lease counts if it began before the new start, and windows that are packed on disk count for every hour that they span. Questions and parts are now version 6.

**Test.** `TestLoweringRetentionNeedsAYesForWhatNoProbeWatched` in `internal/node`, and `TestOldestEndedIsTheSameInMemoryAndInTheArchive` in `lease`.

## backup-5: an agent whose retry reached a new cluster never listed its leases

**Found by** a tester, as backup-5.

**Showed.** A cluster was replaced by an empty one between an agent's heartbeat and its next request. The agent went on stating progress, and all its flows became final as unattributed.

**Cause.** The agent knew a new cluster only by its having no progress, and the retry had just given it one. The Go client could not tell an empty cluster at all.

**Fix.** Answers have `cluster_id`, and senders repeat it. A cluster that is named another's makes that one source stale, as a restore makes all: it takes the events and no progress until a listing ends. The listing is named by `restored_at`, which is now the source's own, so senders that follow a restore follow this too. The agent keeps events that an unexpected cluster acknowledged.

**Cost.** A program that uses `LeaseSource` and ignores `MustList` now holds settling back at a new cluster. So does a request for another cluster that is delayed until its source has ended, until that source is retired. A JSON sender that leaves `cluster_id` out is treated as before.

**Tests.** `TestProgressThatWasMeantForAnotherClusterIsNotTaken` in `test/finality`, `TestSourceListsToAClusterThatFirstGotItsProgress` in `agent/internal/ledger`, and `TestALeaseSourceNamesTheClusterThatLastAnswered` in `client`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## backup-10: a lower budget said 7%, and took 88% of the hours

**Found by** a tester, as backup-10.

**Showed.** With `history-budget` set to just what 8 days took, the command said "the oldest 44 kB or so of the 627 kB". Answers then began 7 days later.

**Cause.** Each shard has an equal share, and answers start at the latest start of any shard. The command added up only the shards' excess bytes, and old hours are small.

**Fix.** From each shard's list of hours, the node works out where that shard would start. It names the time from the present start to the latest of those, and all shards' bytes in it.

Not done: deciding one start from the sum of all shards, which would delete less. A replica applies the budget by itself, so that it bounds its disk whoever leads. The manual now says that the shares are equal.

**Cost.** While final windows have no files yet, as after an import, their size is a generous guess, so the command may name more than goes.

**Test.** `TestALowerBudgetSaysWhereAnswersWillStart` in `internal/node`, and `TestTheInventoryForetellsWhereABudgetPutsTheStart` in `shard`.

## backup-12: a `silence` over `mass-silence` had no effect

**Found by** a tester, as backup-12.

**Showed.** With `mass-silence` at 10 s, `settings set silence 4h` succeeded. A probe that was away for 20 s had its backlog put in the late ledger.

**Cause.** A source was passed over at `mass-silence` in any case.

**Fix.** A flow log takes the greater of the two for `mass-silence`. That also covers flags, and clusters that already have such settings, which refusing the change would not. Entries of 0.4.0 replay as they did.

**Cost.** None.

**Test.** `TestASilenceOverMassSilenceHoldsWindowsForAllOfIt` in `flowlog`.

## backup-13: at a new cluster, the first probes to arrive closed the windows of the others' spools

**Found by** a tester, as backup-13.

**Showed.** 12 probes lost their cluster for 50 s, and an empty one replaced it. Two reached it 10 s after the rest, and their spooled flows were late.

**Cause.** Only a restored cluster began with a pause.

**Fix.** Until a cluster has closed a window, a log reports a pause of `outage-pause` if it has an active run that began over `close-delay` before the log did, has a right clock, and lacks its `seq` 1. The runbook says how to hold the windows for longer.

**Rejected.** A pause for any run whose first `seq` to arrive is over 1. Batches come in any order, so every replay could have set it off.

**Cost.** Such a cluster's first window is final after 5 minutes. If the first probes to arrive show no sign of an earlier cluster, as when they were all restarted with empty spools, there is no pause, and only the runbook's step helps.

**Why the rest stays.** [holds-12](ingest.md#holds-12-a-quick-replacement-of-a-cluster-was-not-noticed-and-the-first-probe-closed-the-others-windows) added every sign that a batch can give. Where there is none, the cluster has had exactly the requests that a first cluster would have, and that one must make windows final. A pause at every founding would cost each new cluster 5 minutes, and still fail a probe that is away for longer. A lease agent gives one more sign, by naming the old cluster. A pause on that was tried and taken back: it kept every new cluster that an agent is pointed at from its first final window for 5 minutes, which failed backup-5's script, and it does nothing where no sender names a cluster. Refusing the spooled batch is no better, since its windows never open again, and `late` at least keeps it.

**Test.** `TestANewClusterPausesForTheFleetOfOneThatItReplaces` in `internal/ingest/flowlog`.

**Since 0.5.0** [senders can be announced](../announced-senders.md), and windows then wait for them. One that is neither heard nor announced remains a limit.

## chores-2: beside a node that went under 0.4.0, a dead probe held finality for an hour

**Found by** a tester, as chores-2.

**Showed.** After an upgrade with one member down, each change of leader made a dead probe one that had stopped as a node went.

**Cause.** Release 0.4.0 did not record when a member fell silent, and a new leader took such a member to have just gone.

**Fix.** A member that is down with no such time went long ago. Any other silent one, such as a drained one, gets the time at which the roster's leader found it so.

**Cost.** A drained member that is stopped counts as having gone at the upgrade, and so can hold finality once.

**Test.** `TestANodeThatWasGivenUpAtNoKnownTimeWentLongAgo` in `internal/node`, and `TestASilenceThatWasRecordedWithNoTimeGetsOne` in `internal/cluster/replica`.

## clients-2: an interrupted import of flows lost its hold after 5 minutes

**Found by** a tester, as clients-2.

**Showed.** An import of 1,000,000 flows with no lease events was interrupted on a live cluster. 5 minutes later its window was final with 20,000, and the rerun's other flows were late.

**Cause.** Only its lease source never expired, and it had none. Its flow sources were passed over like stuck probes.

**Fix.** A flow log knows an import's sources by their names and run. It awaits them and their missing `seq`s until they end or are retired, and leaves them out of shared faults. An import says `last` only when each batch has a fate, so what is missing then is passed over at once, with its notice.

**Rejected.** A lease source for every import. One with only the token for flows can't send it.

**Cost.** An import that is abandoned holds finality until its sources are retired, as one with leases always did. That goes for any sender that takes such a name and run.

**Test.** `TestAnInterruptedImportIsAwaitedUntilItIsFinished` and `TestAnImportWithARefusedBatchEndsAtOnce` in `internal/ingest/flowlog`.

## clients-11: `Close` returned nil, and the source still held finality

**Found by** a tester, as clients-11.

**Showed.** A probe was killed, and its next run began with a flow from before the first had begun. Its `last` was ignored.

**Cause.** Runs were ordered by `watching_since` alone, so the dead run passed for the later one.

**Fix.** One run follows another if two of three signs agree: it was first heard later, began to watch later, or has got further.

**Rejected.** The order of hearing alone: a spool is heard after the run that sends it.

**Cost.** A run that lies wholly before a dead one's time still can't end the source, since a delayed `last` of an earlier run looks the same. The dead run is then awaited for `silence`.

**Test.** `TestARunThatReadsFromAnEarlierTimeEndsItsSource` in `internal/ingest/flowlog`.

## clients-12: a source that came back kept the progress that ending had given it

**Found by** a tester, as clients-12.

**Showed.** A probe was closed and started again within one window, and then cut off for 50 s: 100 of its 520 flows were late. A lease source that did the same had an acquire too late, and the previous tenant was final.

**Cause.** `last` raises progress to the end of the newest window, and nothing lowered it on the source's return.

**Fix.** A stopped source that comes back has only what it has stated, or what can be inferred. The first heartbeat of a probe's later run also counts as its return, whatever it states.

**Cost.** None. The entries of earlier releases replay by the old rule.

**Test.** `TestAProbeThatComesBackLosesWhatEndingGaveIt` and `TestProgressWaitsForAllThatASoundProbeOwesAndThenMoves`, which generates histories with delays, repeats, restarts and retirements, in `internal/ingest/flowlog`, and `TestALeaseSourceThatComesBackLosesWhatEndingGaveIt` in `internal/leases/control`.

## core-1: a node that had been suspended ran on an old clock

**Found by** a tester, as core-1.

**Showed.** A node's machine stood still for 65 s, clocks and all. For up to a second afterwards it refused valid data as `future_time`, called old answers fresh, and marked right clocks as skewed.

**Cause.** The cluster's clock is kept as an offset from the uptime. A machine can't tell by itself that its uptime has stood still.

**Fix.** Whatever would be wrong on a slow clock first waits for a round trip to a voter of the roster: every question, and each write that seems to be in the future or to have a fast clock. Those that wait together share one. If that voter's own clock and its word for the cluster's have both leapt ahead, the node takes the word and drops its other samples. So one answer is enough, even beside a dead voter, whose sample would otherwise have held the median back. Answers that were shared before the leap are not given after it.

If no voter answers in a second, such writes get 429 and answers are stale, without further waiting, until one does.

**Rejected.** Answering 429 until the next sample: after a suspension the last sample seems recent. Going by a leap in the word alone: when all clocks are set back, nodes would pass the old time to each other.

**Cost.** Each question takes a round trip to the nearest voter, or two if one is under way. The first on a node that is cut off waits a second, and that node is stale from then on, where it had five. A suspension of under 0.7 s is made up only by the next samples.

**Test.** `TestANodeThatWasSuspendedDoesNotCallThePresentTheFuture` in `internal/node`, `TestAClockThatIsConfirmedHasMadeUpForASuspension` in `internal/cluster/replica`, and `TestAQuestionWaitsForTheClockToBeConfirmed` in `httpapi`.

## core-2: a node port's victims were judged on the newest 500 flows

**Found by** a tester, as core-2.

**Showed.** A victim that then failed on another port vanished, and a caller with no sample was blamed.

**Cause.** The samples of all pairs shared one limit, and were taken to be whole.

**Fix.** The search is for one failed flow of each hop on each of the ports, and one on any other. A pair is dropped only after a whole search; otherwise the answer warns.

**Cost.** The search reads all of the range's raw flows, up to its time limit.

**Test.** `TestTheVictimsAtANodePortAreThoseThatFailedOnIt` in `test/e2e`, which fails without the fix.

## core-3: a short spell of unreadiness erased a node port's victims

**Found by** a tester, as core-3.

**Showed.** With a second spell from 52 to 58 s, `failing` was empty.

**Cause.** Readiness was looked up only at the two ends of the last failure's window.

**Fix.** Any spell that overlaps the window counts.

**Cost.** None.

**Test.** `TestTheVictimsAtANodePortAreThoseThatFailedOnIt` in `test/e2e`, which fails without the fix.

## core-4: a gateway that failed on another port was listed at a node port

**Found by** a tester, as core-4.

**Showed.** A relay to port 30090 was a `front` row of the service on 30080.

**Cause.** Relays were not sampled, and so were kept.

**Fix.** They are sampled as edges are.

**Cost.** None.

**Test.** `TestTheVictimsAtANodePortAreThoseThatFailedOnIt` in `test/e2e`, which fails without the fix.

## core-8: a healthy cluster refused batches as it moved slots

**Found by** a tester, as core-8.

**Showed.** Beside one hot probe, a few batches got 429 at the instant that slots moved.

**Cause.** A batch that was being gathered as its slot left was not saved. A node tried again only if it had forwarded the batch, since it keeps no copy of one that goes to its own log.

**Fix.** The log gives such a batch back, out of its entry, and the node forwards it. The same goes for batches that a log had gathered when it lost the lead.

**Cost.** A copy of each batch that is given back. One that finds no leader is refused 1.5 s later than before.

**Test.** `TestNoBatchIsRefusedAsSlotsMove` in `internal/node`.

## core-10: a real caller stayed labelled a ghost after the late lease

**Found by** a tester, as core-10.

**Showed.** A pair had ghost flows from an old address and 40 real ones from a new pod. Half a minute after both leases it was still `likely: ghost`, and the ranking left it out.

**Cause.** The judge kept its count of the flows that a suspect explained, though the correction had moved them. That count then covered the real flows that moved in.

**Fix.** About once a second the judge looks up each suspect's lease. If the address now has another owner, the pairs that it last explained lose their count.

**Replaced** by a [note of what corrections move](../ghosts.md#flows-that-a-correction-moves-in), whose test is `TestAPairThatALateLeaseGivesFlowsIsNoGhost`.

**Cost.** A lookup for each suspect, and a pass over the pairs, each second of a redeploy. A true ghost with several suspects loses its label until the others earn it again. In the gateway's redeploy at 500,000 flows a second, 88.9% of the ghosts were labelled, against 95.1% before. A run on overloaded cores had 40.5%.

## core-12: a probe whose clock was older than all history held finality for ever

**Found by** a tester, as core-12.

**Showed.** Its heartbeats advanced each second, so it was never silent, and they revived it when it was retired.

**Cause.** A statement from before all history counted as an advance.

**Fix.** The node stores every such statement as the least one. It holds windows as before, but never advances.

A clock that is slow but inside history did the same. So a request is refused as `expired` if its `clock` is over an hour slow and lies in final windows, as do all its flows. None of those could count.

**Cost.** A sender whose backlog begins before all history has `silence` to get through that part. Such a probe is told of its clock, but the cluster does not list it, and its flows are not in the late ledger. A clock that is less slow, or that no final window has passed, still holds finality by that much.

**Test.** `TestTimesFromBeforeAllHistoryNeitherHoldNorMarkIt` in `test/e2e`, which fails without the fix. Also `TestAClockThatIsWeeksSlowIsRefusedOnceItsWindowsAreFinal` there.

## core-13: one heartbeat with an unset clock marked all of history

**Found by** a tester, as core-13.

**Showed.** The time from that run to the next got `flows_lost`.

**Cause.** The heartbeat was taken, and its run recorded at its own time.

**Fix.** A heartbeat whose `clock` is older than all history is refused as `expired`, as its flows would be.

**Cost.** A sender that gives no `clock` is still believed, since it may be replaying.

**Why the rest stays.** A clock that is only weeks slow is refused too; see [core-12](ingest.md#core-12-a-probe-whose-clock-was-older-than-all-history-held-finality-for-ever). But a probe may spool flows by that clock, and send them once it is right. These are the requests of a machine that did run weeks ago and was then off, and for that one the notice is true. It changes no count.

**Test.** `TestTimesFromBeforeAllHistoryNeitherHoldNorMarkIt` in `test/e2e`, which fails without the fix.

## groups-4: while a drained node is stopped, a probe that dies near a restart holds finality for an hour

**Found by** a tester, as groups-4.

**Showed.** With `silence` at 30 s, finality still stood 130 s after the restarted node was back.

**Cause.** A source that stopped as a node went is awaited for as long as any node is away.

**Fix.** None. In 0c6403c a count named the nodes that were away, the log kept the uptime at which each went, and only one that went after the source last advanced held it. The script passed, but that lost data ([keepers-1](ingest.md#keepers-1-a-burst-of-load-during-a-partition-ended-the-wait-for-the-probes-beyond-it)), so it was undone. What is left to try is to keep on the source which parting gave it its grace.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.

**Closed** with [holds](../holds.md). Its script is among those that must pass.

## history-1: the last probes to return from a shared fault lost their backlog

**Found by** a tester, as history-1.

**Showed.** 12 probes were cut off for 310 s. Two returned 5 s after the rest, and 2,800 flows of each were late.

**Cause.** Control worked the shared fault out afresh at each tick, from the sources that were stuck then. Once under three were left, those were silent, and were passed over at once.

**Fix.** A flow log gives each source that is stuck during a shared fault a `Grace` of `mass-silence`, which only its own advance ends. It travels with the source when its slot moves. While such a source sends no batch, its missing `seq`s stay awaited too.

**Rejected.** A pause of `silence` after the fault, which would break the promised hour for the slowest.

**Cost.** One victim that never returns holds finality for the hour, as three did before. So does a machine that died by itself and was stuck during the fault. Retiring it ends the wait.

**Test.** `TestAVictimOfASharedFaultIsAwaitedAfterTheOthersHaveReturned` in `internal/ingest/flowlog`. `TestProbesThatAreGoneLeaveWithTheirFlowsEvenInAReplay` had left a shared fault on by default while its probe went silent, and now turns it off first.

## history-3: a probe that was refused on the minority side of a partition lost its backlog

**Found by** a tester, as history-3.

**Showed.** A partition of 315 s put one node and one probe on one side. The probe got 429 throughout, was passed over, and 2,753 of its 3,329 flows were late. For a probe that started during the partition, 55 s were enough.

**Cause.** Outages are kept by each flow log. The logs were healthy on the majority side, and never heard of the refusals.

**Fix.** A count says when a node has gone, and while any is silent. Sources that have not advanced since it went keep a `Grace` until `silence` after its return, within `mass-silence`. An unknown probe can only be waited for blindly. So while a silent node's machine answers no dial, leaders report a hold from just before that, for up to `outage-pause`, and `close-delay` after its return.

**Rejected.** Holding for every silent node. A killed or paused node refuses nobody, and each would have cost 5 minutes of finality.

**Cost.** The loss of a node's machine stops finality for up to 5 minutes. A probe that dies for good with a node, as one on the same machine does, holds it for an hour or until it is retired. A probe that starts beyond a partition is still late if that lasts over `outage-pause`, or if a proxy between the nodes answers their dials.

**Why the rest stays.** The majority sees the same whether a machine is dead, or cut off with a new probe beside it. Any wait that ends is too short for some cut, and one that does not end stops finality for good when a machine is lost. `outage-pause` is where the operator draws that line. Holding until the node returns or is removed would cover this cut, at the price of all finality whenever a machine dies, and would still miss a probe that reaches no node at all. Refusing does not help either: the probe is refused throughout, and its windows have closed by the time that it is heard. The flows are kept, under `late`.

**Test.** `TestAProbeThatStoppedAsANodeWentIsAwaitedUntilThatIsBack` and `TestWindowsStayOpenForProbesThatStartBeyondAPartition` in `internal/ingest/flowlog`, and `TestOnlyAPeerThatNeitherTakesNorRefusesConnectionsIsUnreachable` in `internal/cluster/mesh`.

**Since 0.5.0** [senders can be announced](../announced-senders.md), and windows then wait for them. One that is neither heard nor announced remains a limit.

## history-6: after its node had stalled, a clock that was known to be slow got no notice

**Found by** a tester, as history-6.

**Showed.** A probe's clock was 3 s slow throughout. For 25 s after its node was paused, its windows had no `clock_skew`, and a previous tenant was final in one.

**Cause.** A node that has stalled erased each clock that seemed slow, so the log took those requests for ones that had none.

**Fix.** The node stores a mark in its place. Such a request proves nothing, but its records are marked if the clock is known to be slow, and join any doubt that is open. Lease requests do the same.

**Rejected.** Marking every request without a clock from a source that was slow. One that stopped sending its clock would be marked for ever.

**Cost.** A node that stalls again and again still hides a slow clock that has never been read.

**Test.** `TestAStalledNodeNeitherHidesASlowClockNorBlamesARightOne` in `internal/ingest/flowlog`, and `TestALeaseClockThatIsKnownToBeSlowIsMarkedAfterAStall` in `internal/leases/control`.

## history-8: while a seq was missing, one `blind` or `lost` marked every window back to it

**Found by** a tester, as history-8.

**Showed.** Seq 2 of 24 was missing, and only seq 24 said `blind`. It marked 24 windows in place of 2.

**Cause.** In a run with a gap, a report went back to the last unbroken batch, in case it had been overtaken.

**Fix.** It goes back to the nearest stored batch before it, or to the run's `watching_since` if there is none.

**Cost.** None.

**Test.** `TestAReportOfMissedFlowsReachesBackOnlyToTheBatchBeforeIt` in `internal/ingest/flowlog`.

## holds-7: after one refused stray, `Probe.Close` left a hold

**Found by** a tester, as holds-7.

**Showed.** The fleet's finality stood for `silence`. It came with the fix of [owners-3](ingest.md#owners-3-last-in-a-heartbeat-did-not-wait-for-a-missing-seq).

**Cause.** An end waits for every `seq`, and the client never filled those that it had given up.

**Fix.** `Close` sends an empty batch under each such name.

**Cost.** A damaged spool file's name is not known, so its gap is still awaited.

**Test.** `TestAProbeThatClosesEndsItsHoldAndMarksAllThatItLost` in `test/e2e`, which fails without the fix.

## holds-8: `Lost` just before `Close` marked too few windows

**Found by** a tester, as holds-8.

**Showed.** The windows after the probe's last statement had no notice.

**Cause.** The notice of a `last` ended at its `complete_before`.

**Fix.** It reaches the source's newest flow.

**Cost.** None.

**Test.** `TestAProbeThatClosesEndsItsHoldAndMarksAllThatItLost` in `test/e2e`, which fails without the fix.

## holds-10: runs that each lacked `seq` 1 held finality for as long as they kept coming

**Found by** a tester, as holds-10.

**Showed.** A sender began a run every 8 s, each with its first batch refused. Its progress stayed 0.

**Cause.** A run that lacks its start, and gives no `watching_since`, held the source at 0. Some run always did.

**Fix.** When a gap has had its wait, the source gets as far as the batches after it, or the first flow of such a run if that is earlier.

**Cost.** Such a run's first batch may be late if its flows are over the slack older than both.

**Test.** `TestRunsThatEachLackTheirStartHoldProgressOnlyForTheirWait` in `internal/ingest/flowlog`.

## holds-11: a stuck agent's greetings used up the disks' reserve

**Found by** a tester, as holds-11.

**Showed.** With the greetings sped up, the reserve was gone in 4 minutes, and the cluster never recovered. It is [storage-4](ingest.md#storage-4-disks-that-filled-in-a-lease-outage-stayed-full) by another path.

**Cause.** A request that stated nothing was written, and kept the cluster from going dormant.

**Fix.** While room is rationed it is answered from the view, as in [stores-4](ingest.md#stores-4-with-full-disks-the-awaited-source-was-stuck-in-a-send-that-repeated-its-progress).

**Cost.** None.

**Test.** `TestALeaseOutageThatFillsTheDisksEndsWithTheSourcesReturn` in `internal/node`, which now has such greetings, and fails without the fix.

## holds-12: a quick replacement of a cluster was not noticed, and the first probe closed the others' windows

**Found by** a tester, as holds-12.

**Showed.** The new cluster started seconds after the old one's end. About 40 flows of the second probe were late.

**Cause.** Only a run that had watched since 30 s before the cluster began was a sign of an earlier one, and the client moves `watching_since` up to its last acknowledgement.

**Fix.** A run that has sent a batch but not its first is a sign too, if it watched since any time before the cluster began, or lacks its first 8 batches. The pause ends when the first one comes.

**Cost.** A new cluster's first final window takes 5 minutes if such a run's first batches are lost. Probes that send only heartbeats give no such sign; see [backup-13](ingest.md#backup-13-at-a-new-cluster-the-first-probes-to-arrive-closed-the-windows-of-the-others-spools).

**Test.** `TestANewClusterPausesForTheFleetOfOneThatItReplaces` in `internal/ingest/flowlog`. Its overtaken starter never delivered its first batch, and so was this very case; now it does.

## holds-13: a delayed batch revived an import that was given up

**Found by** a tester, as holds-13.

**Showed.** Its source held finality until it was retired again. It came with the fix of [clients-2](ingest.md#clients-2-an-interrupted-import-of-flows-lost-its-hold-after-5-minutes).

**Cause.** Any request of an import's run made its source awaited without limit.

**Fix.** Retiring ends that, and only a new attempt's hold begins it again.

**Cost.** Such a batch holds finality for `silence`, as in 0.4.0.

**Test.** `TestADelayedBatchDoesNotBringBackTheHoldOfAnImportThatWasGivenUp` in `internal/ingest/flowlog`, which fails without the fix.

## inputs-19: an import that was given up left no notice

**Found by** a tester, as inputs-19.

**Showed.** After `sources retire`, windows were final with 60,000 of 4,000,000 calls.

**Cause.** Retiring marked nothing, and unsent batches leave no gap in `seq`.

**Fix.** Retiring an unfinished import's flow source puts `flows_lost` on the open windows that it has watched. Entries of 0.4.0 replay as before.

**Cost.** The notice stays if the import is finished later.

**Test.** `TestAnImportThatIsGivenUpMarksWhatItWatched` in `internal/ingest/flowlog`.

## inputs-26: a damaged file of a new probe marked all history

**Found by** a tester, as inputs-26.

**Showed.** An answer about ten days before the probe existed said that it had missed flows.

**Cause.** A probe that can vouch for nothing states 1 ns, and the notice ran from there.

**Fix.** Such a notice starts where the source had reached, or else where its earliest run began to watch. The report of a damaged file carries that batch's own `watching_since`. Entries of 0.4.0 replay as before.

A file of 0.4.0 has no `watching_since` in its name, so its report starts 100 s before the file was written. It used to start with the new run, and at a cluster that had not heard from the probe it missed the file's windows.

**Cost.** That needs the file's own time, which a copy may lose.

**Test.** `TestHoldingEveryWindowPutsNoLossBeforeTheSourceBegan` in `flowlog`, and `TestADamagedFileWithNoLabelIsReportedFromItsOwnTime` in `client`.

## inputs-31: a batch's earliest time counted as its first flow

**Found by** a tester, as inputs-31.

**Showed.** The 50 minutes before a sender's only flow were called watched.

**Cause.** The format allows an earliest time before the first flow, and `watch.learn` took it for that flow's.

**Fix.** It decodes the first flow's time. Entries of 0.4.0 replay as before. A batch whose earliest time is before all history is still refused as `expired`.

**Cost.** Each batch's column headers are parsed once more.

**Test.** `TestARunWatchesFromItsFirstFlowAndNotItsBatchsEarliestTime` in `flowlog`.

## keepers-1: a burst of load during a partition ended the wait for the probes beyond it

**Found by** a tester, as keepers-1.

**Showed.** Two probes could reach only a node that was cut off. Others overloaded the rest for 10 s, and 314 of each one's 358 batches were late.

**Cause.** The fix of groups-4 compared the time at which a source last advanced with when the node went. A stream that waits for credit shifts that time forward for every source in its slot.

**Fix.** That fix is undone, since groups-4 only delays finality.

**Cost.** [groups-4](ingest.md#groups-4-while-a-drained-node-is-stopped-a-probe-that-dies-near-a-restart-holds-finality-for-an-hour) is open again.

**Test.** `TestAWaitForCreditDoesNotEndTheWaitForAProbeBeyondAPartition` in `internal/ingest/flowlog`.

## keepers-4: the notice for a probe that moves late leaves out the start of a cluster that has been down or has grown (wrong answer, a false all-clear; rare)

**Found by** a tester, as keepers-4.

**Showed.** **Promise:** finality.md: a cluster under 25 hours old marks `flows_lost` "from its own start until that `watching_since`". **Steps:** a new cluster runs for 35 s, and is stopped for 45 s. Later a probe comes over with seq 500. **Got:** the first three or four windows, in which the cluster was up, lack that caller and have no warning. With `HOW=grow PROBES=6` three nodes are added instead, and two of six probes have no notice for the time before that (once). **Runs:** 2 of 2. Control: 0 of 1. **7dcf193 and 0.4.0** mark no window at all, so this is a gap in the fix.

**Cause.** `noteLateMove` (flowlog/watching.go, e387b9a) starts at `state.began()`, which is the clock less this log's uptime. Uptime leaves out outages, and an added log began later.

**Fix.** Control keeps the clock of its first tick, and each count carries it to the log. The notice starts there if that is within `duplicate-memory`. Control's `BeganAt`, which the tester proposed, is 0 in a new cluster.

**Cost.** One more field in a count and in two snapshots. A cluster that an earlier release founded does not know its start, and goes by the log's uptime.

**Test.** `TestTimeBeforeARunMovedHereIsMarked` in `internal/ingest/flowlog`, and `TestAClusterKnowsWhenItWasFoundedOrRestored` in `internal/leases/control`.

## limits-3: queries about probes were stored with no bound

**Found by** a tester, as limits-3.

**Showed.** A few thousand probes with 2,048 ranges each killed nodes that had 512 MiB, and again at each restart.

**Cause.** Descriptions went into the flow logs without admission, and every node indexes all of them.

**Fix.** All descriptions may weigh a twelfth of a node's memory. Between two readings of the logs, a node adds only its share of what is left. Only growth is charged, and missed calls are noted even when their query is refused. A node that finds over twice its budget stored, as 0.4.0 may have left, indexes the smallest machines, logs that, and refuses the others' queries.

Heartbeats under ever new names had no bound either. A log now takes 150,000 sources, or fewer with less memory, and refuses new ones beyond that. That is no outage, so finality goes on.

**Cost.** A refused probe's addresses count as having none. A stopped probe keeps its weight until its source is forgotten. A source that is refused is unknown to the cluster, so its flows may be late when it gets in. A log goes over the bound by what one tick or a move of slots brings.

**Test.** `TestProbesRangesAreRefusedBeforeTheyFillMemory` in `test/finality`. Without the fix all 60 machines are taken. `TestAFullLogRefusesOnlyNewSources` in `internal/ingest/flowlog`.

## old-7: 20,000 TLS probes were never connected to nodes that are short of CPU

**Found by** a reading of [the journal](../credit.md#a-standby-stream), as old-7.

**Showed.** It did not show again. Three nodes with TLS and `GOMAXPROCS=2` each had a CPU quota in a cgroup, and `leasemap bench --to` started all its probes at once. A probe counts once `/v1/sources` lists it. The machine was shared, with a load of 45 to 230 on 32 cores. The times include 10 s before the first flow, but for the first row's.

| Build | Probes | Flows a second | Cores a node | Probes that had delivered |
|---|---|---|---|---|
| f03f3f1 | 8,000 | 8,000 | 0.2 | All after 67 s |
| f03f3f1 | 20,000 | 5M | 0.5 | 19,987 and rising when the run was ended, after 113 s |
| f03f3f1 | 20,000 | 5M | 0.5 | 19,799 after 114 s, and all after 159 s |
| 0.4.0 | 20,000 | 5M | 0.5 | 19,805 and rising when the run was ended, after 118 s |

**Cause.** A node turns away a handshake that has waited 1.5 s for its turn, and serves the others, so the fleet gets in at about 200 probes a second. The run that reported the bug did not record how long it waited, and may have ended sooner than these.

**Fix.** None. Such nodes have about half of the CPU that this load needs, so they also refuse batches, which the probes keep. The manual gives the time.

**Test.** None.

## old-8: at the full load, one slow node delayed new edges by up to 130 s

**Found by** a reading of the manual, as old-8.

**Showed.** On three 4-core VMs with TLS, under release 0.3.0's rule for slow nodes. Six runs on one machine at 85262fb were all exact, and five met the limits. With `cpu-25`, new edges took up to 12.6 s and 679 batches were refused.

**Cause.** Such a node's writes and round trips stay quick, so it kept its leads, or passed for well once it was idle.

**Fix.** A node [measures the time that it is kept from its cores](../starved-nodes.md). That has not been run on separate machines.

**Test.** `leasemap bench --fault cpu-25` at the full load, which exits with 1 when it misses the limits.

## old-10: a node's status took its watermarks back across a restart

**Found by** a reading of the known limits, as old-10.

**Showed.** All nodes were killed, and one was started. Its status gave the Unix epoch for both watermarks.

**Cause.** The furthest watermarks that a status had given were kept only in memory.

**Fix.** They are saved in the node's store before a status gives them.

**Cost.** A status that has new watermarks waits for one sync, or half a second if the disk hangs. They can still go back if the node then loses power, or returns on an empty or old disk.

**A limit.** A real node that returned with an empty disk gave the epoch for 0.7 s, with `partial`, `stale`, `healthy: false` and a failing `/readyz`, and then the watermarks that it had given before. The cluster's watermarks had not moved, and nothing was called final that was not. The promises allow stale data that is labelled. Such a node has no record of what it said, so it could only withhold its status, which is what tells an operator why it waits.

**Test.** `TestAStatusKeepsItsWatermarksAcrossAPowerCut` in `internal/node`.

## ops-1: after a restore, the first probe closes the windows of the others' spools

**Found by** a tester, as ops-1.

**Showed.** A probe that came 120 s after the first had its 20 spooled flows late. The runbook's hold did not help for windows that the backup had settled.

**Cause.** The pause for a replaced cluster's fleet applied only while no window had ever closed, which is never so after a restore. A declared lease source holds settling, and the backup had settled further than it had closed.

**Fix.** Both apply until the restored cluster first closes a window.

**Cost.** After a restore beside running probes, nothing becomes final for `outage-pause`, 5 minutes.

**Test.** `TestARestoredClusterPausesForTheFleetToo`, `TestADeclaredSourceHoldsTheWindowsThatABackupHadSettled`.

## ops-3: with no majority, `LeasemapIngestRefusing` did not fire

**Found by** a tester, as ops-3.

**Showed.** With two of three nodes dead, every batch got 429, and no answer had `ingest_refusing`.

**Cause.** The warning came from control's last view, which can't change without a majority.

**Fix.** A node whose answers are stale also warns if it knows no leader of some flow log, or is still waiting for its peers after a start. An election alone makes nothing stale, so it raises no warning.

**Cost.** A single node that is cut off or waiting warns too, since it refuses its own probes. After 2 minutes that raises the alert.

**Test.** `TestWithoutAMajorityStatusSaysThatIngestIsRefusing` in `internal/node`. It fails without the fix.

## ops-4: notices on windows over 5 minutes old raised no alert

**Found by** a tester, as ops-4.

**Showed.** With `slack` at 6m, a lease that came too late and a conflict marked their windows, and neither status nor `/metrics` had them.

**Cause.** Status took the warnings of the last 5 minutes of event time. Those notices are made only on settled windows, which may all be older.

**Fix.** Control keeps the newest `lease_too_late`, `conflicting_leases` and `flows_lost` notice, with the time at which it was made. Status has each for 5 minutes from then. A notice that says nothing new does not count.

Comparing the notices from one status to the next was rejected: a node that has just started has nothing to compare with.

**Cost.** Control's snapshot has a new key, `Alarms`, which no verdict depends on. These warnings stay in status a few minutes longer.

**Test.** `TestStatusHasANewNoticeForFiveMinutesHoweverOldItsWindows` in `internal/node`. It fails without the fix.

## ops-8: a full disk went on taking flows

**Found by** a tester, as ops-8.

**Showed.** `simulate` got 67 million flows into disks with 30 MiB free, until leases and orders stopped too.

**Cause.** A stopped log took 256 KiB a tick of any batch from before the settled time. Every refused batch becomes one, by waiting.

**Fix.** On a full disk that room is only for batches that open windows wait for: those over a minute behind the newest stored flow, and those of the sources that are furthest behind. Neither kind keeps opening new windows. There is none once a quorum is down to its reserve, or while memory is short.

**Cost.** A probe whose backlog holds the windows can't deliver it to exhausted disks. It must be retired, or a disk grown.

**Test.** `TestAFullDiskTakesOnlyWhatOpenWindowsWaitFor` in `internal/node`.

## ops-9: a node that was down while `history-budget` was lowered and raised kept the deleted hours

**Found by** a tester, as ops-9.

**Showed.** The nodes answered 40,000, 40,000 and 124,000 flows for all history. When one of the third's extra files was damaged, no peer had it, and the cluster stayed unhealthy.

**Cause.** Each replica trims by the budget of the moment, and nothing recorded what the others had deleted. Retention does not have the mistake, since control records `DeletedBefore`.

**Fix.** A shard's leader logs how far the budget has moved its start, and every replica follows.

Replaying the old budget on the returning node was rejected. Its files differ from what the others had then, so it could delete hours that they kept.

**Cost.** A new kind of entry in a shard's log, of a few bytes for each hour that the budget takes.

**Left.** If the replica that was away leads before any trim is logged, the trim waits until one that has made it leads.

**Test.** `TestANodeThatMissedALowerBudgetKeepsNoMoreThanTheOthers` in `internal/node`. It fails without the fix.

## ops-10: an import that was interrupted before the upgrade loses its hold

**Found by** a tester, as ops-10.

**Showed.** A window was final with 480,000 of 3,000,000 flows, and the rest were late.

**Cause.** A source became an import's only with a request under the new rules.

**Fix.** Stored ones do where the new rules begin, unless they have been passed over.

**Cost.** None.

**Test.** `TestAnImportThatWasInterruptedBeforeTheUpgradeIsAwaited`.

## ops-11: disks that open windows had filled stayed full

**Found by** a tester, as ops-11.

**Showed.** The probe that held finality was retired, and no window closed, so ingest went on refusing.

**Cause.** Closing paused while any log refused, for the sake of senders that it did not know of.

**Fix.** A leader remembers the earliest time that a refused batch, or a waiting stream, may have flows for. It does so for `outage-pause`, and at least 30 s. While it is full, windows before that time close as the sources allow. A new leader first listens for as long, and refusals that it can't see (a gap, a failed count, rationing) pause this as they pause closing.

**Rejected.** Closing up to what the awaited sources have passed would close on a probe whose first batch was refused. A replicated minimum over the whole outage never forgets a batch that has since got in.

**Cost.** Closing trails a backlog by 5 to 10 minutes while the disks are full. Reports and counts have a field more. The tester's script needs ops-8 to get all its batches in, so it was run with a load that stops once it is refused. Someone else checked that: its verdict is the same, it shows the bug in 0.4.0, and the first script now never reaches its check.

**Test.** `TestFullDisksCloseTheWindowsThatNoRefusedSenderNeeds` in `internal/node`.

## ops-12: retiring the only lease source freed nothing

**Found by** a tester, as ops-12.

**Showed.** Status and the runbook advised it for full disks, and nothing settled.

**Cause.** With all sources retired, settling waits for another.

**Fix.** It waits only while every disk has room. Otherwise it goes to the end of the newest stored flow's window, and no further, so that a new source can still name the flows that were refused.

**Cost.** A source that replaces the retired one is too late for those windows, and they get the notice.

**Test.** `TestRetiringTheOnlyLeaseSourceSettlesOnceDisksAreFull` in `internal/node`. The tester's script wants settling to pass the end of the stored flows' window, where it rightly stops. Someone else checked that it is wrong, and that its replacement shows the bug in 0.4.0. Neither shows that ingest resumes: their filler file is never freed, and left 252 MiB of the 256 needed in three runs of four.

## owners-1: one binary batch crashed every replica, at each restart too

**Found by** a tester, as owners-1.

**Showed.** A batch whose `earliest` was in a closed window, and whose first flow was in an open one, panicked in `Apply` with `index out of range [-1]`.

**Cause.** The format lets the first gap be above 0. `take` called the batch late by its header, and `split` then found no late flow.

**Fix.** A batch is late only if one of its flows is. 0.4.0 gave no verdict in the case that differs, so its entries apply by the same rule, and a log that holds one starts. Refusing such batches was rejected: an encoder that follows the format would stop working.

**Cost.** The times of a batch that straddles the closed time are decoded twice.

**Test.** `TestABatchIsLateByItsFlowsAndNotByItsEarliestTime` in `internal/ingest/flowlog`. It panics without the fix. `FuzzBatchesFromRequestToStep` and, in `internal/leases/lease`, `FuzzRequestsOverAnArchive` go from the request through `Apply`, with closed windows and an archive in place.

## owners-3: `last` in a heartbeat did not wait for a missing seq

**Found by** a tester, as owners-3.

**Showed.** Seqs 1 and 3 came, and then a heartbeat with `last`. Seq 2's window was final at once, with no notice. Another tester found it as history-9.

**Cause.** Only a `last` in a numbered batch looked for gaps.

**Fix.** Every `last` sets the source's `Ending`, which takes effect when no run has a gap. A request that shows the sender to have gone on takes it back.

**Cost.** None.

**Test.** `TestALastInAHeartbeatWaitsForAMissingSeq` in `internal/ingest/flowlog`.

## owners-4: a new run took inferred progress past a missing seq

**Found by** a tester, as owners-4.

**Showed.** Seqs 1 and 3 of one run came, and then a later run. Seq 2 came seconds later, and was late, with no notice.

**Cause.** Each run was judged alone, and the source kept the greatest result.

**Fix.** Inferred progress stops at the first missing `seq` of any run, and `last` waits for all of them. A gap in a later run holds nothing before that run's `watching_since`, so an earlier run's spool still moves progress as it drains.

**Cost.** A run that died with a gap holds its source for `silence`, as the same gap in the present run does.

**Test.** `TestANewRunWaitsForTheMissingSeqOfAnEarlierOne` and `TestProgressWaitsForAllThatASoundProbeOwesAndThenMoves`, which generates histories with delays, repeats, restarts and retirements, in `internal/ingest/flowlog`.

## owners-5: a probe that was only cut off was retired as gone

**Found by** a tester, as owners-5.

**Showed.** A site was cut off, and the operator retired its lease source, as the runbook says. About 25 s later the cluster retired the site's probe too. Its windows became final and empty with no notice, and its backlog went to the late ledger. A rival claim on the machine's address did the same.

**Cause.** `hasDeparted` took any change of the address's owner for the end of the machine, and went by leases that had not settled.

**Fix.** The early retirement is deleted. The tester's suggestion was to count only a real release or a later acquire. That is not sure either: Kubernetes deletes the Node of a machine that is only unreachable, and its probe comes back with a spool. No lease can show that a probe has nothing left to send.

**Cost.** A machine that vanishes without ending its probe holds finality for `silence`, 5 minutes, where it was about 25 s. Its windows then get `sources_silent`. `sources retire` ends the wait sooner.

**Test.** `TestAnUnheardProbeIsAwaitedWhateverComesOfItsLease` in `test/finality`. It replaces the test that asked for the retirement, and fails on 0.4.0 with three probes retired. The agent's `TestAnswersNamePodsAndFollowReadinessAndADeletedNode` now asks that the probe of a deleted Node is still awaited.

## owners-6: one late batch stopped its flow log for minutes

**Found by** a tester, as owners-6.

**Showed.** A batch among 20,000 pods, from before the lease archive's horizon, left answers stale for 144 s. With 100,000 pods they were still stale after 420 s.

**Cause.** Stage 1 asked for one address's past owners at a time, and each question read a block of every later file.

**Fix.** A step first collects the addresses of its old flows, in time or late, and reads their owners in sorted groups, so each block is read about once. The cache keeps owners only to an hour past the flows, and is bounded by its spans too. The first attempt used the decoder before its reset, and panicked; the package's tests and the new fuzz target both caught that.

**Left.** The read is still part of the step. Live steps wait for one pass over the files since the flows' time, which is long for a month of a large fleet's archive.

**Cost.** Old flows are decoded twice, and late batches are read twice.

**Test.** `TestOldFlowsReadTheArchiveOnceForAllTheirAddresses` in `internal/ingest/join`.

## owners-10: a `watching_since` in the future kept later runs from ending

**Found by** a tester, as owners-10.

**Showed.** A run said that it had watched since next year. The next run's `last` was ignored, and every window until then would have had `flows_lost`.

**Cause.** Nothing bounded `watching_since`, which ordered the runs and marked the gaps between them.

**Fix.** One that is past `future-limit` is replaced by the request's first flow, or else the cluster's clock. Those that 0.4.0 stored are replaced at the upgrade. See also [clients-11](ingest.md#clients-11-close-returned-nil-and-the-source-still-held-finality).

**Rejected.** Refusing it with 422. A probe repeats that time in every request, so all its sound flows would be refused.

**Cost.** None.

**Test.** `TestAWatchingSinceInTheFutureMarksNothingAndHoldsNothing` in `internal/ingest/flowlog`.

## record-1: one delayed request hid a slow clock

**Found by** a tester, as record-1.

**Showed.** A probe's clock was 3 s slow, and its first request was also delayed 0.5 s. A previous tenant was final, with no `clock_skew`.

**Cause.** A doubt kept only the least and greatest of all its offsets, so one outlier kept them from ever agreeing.

**Fix.** A delay only makes a request later, so a clock's error shows as a floor. A doubt also counts the requests that agree with its least delayed, and it is enough that three in four do.

**Rejected.** Judging the latest run of agreeing offsets. Any three in a row in a long queue would then mark the windows of a sound clock for good.

**Cost.** A doubt in a snapshot has two more fields. A slow clock with over a quarter of its requests delayed unevenly still takes 5 minutes to notice.

**Test.** `TestAFewDelayedRequestsDoNotHideASlowClock` in `internal/ingest/flowlog`.

**Since 0.5.0** [a sender can prove that its clock is slow](../slow-clocks.md), as the agents and the Go client do. The notice then comes at once.

## senders-2: a renewal in a table of leases was cancelled by the row before it

**Found by** a tester, as senders-2.

**Showed.** With rows for 0 to 1 h and 1 h to 2 h, the second hour's calls went to the range around the address.

**Cause.** Each `end` became a release, which ends every acquire of its workload up to that instant.

**Fix.** An `end` that another term of the same hold carries on is dropped, across all files of an import. Rows with the same start are one term, whose first end counts as before.

**Cost.** Two more passes over the events, and memory for each row that has an `end`.

**Test.** `TestTheEndOfARenewedTermIsNoRelease` in `internal/tools/records`, which fails without the fix.

**Since 0.5.0** [an acquire carries its own end](../import-feeds.md#terms). The fix and the tests above describe the code before that.

## senders-4: taking back a change of `--cluster` lost 95 s

**Found by** a tester, as senders-4.

**Showed.** Every pod's calls of that time were final as unattributed.

**Cause.** The old name ended before the new one, which had ended earlier, held settling again.

**Fix.** The new name states its progress first.

**Cost.** One request.

**Test.** `TestNewNameStatesProgressBeforeTheOldOneEnds` in `agent/internal/ledger`, which the code without the fix does not pass.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## storage-4: disks that filled in a lease outage stayed full

**Found by** a tester, as storage-4.

**Showed.** The lease source came back with under 128 MiB free, and nothing settled, for good.

**Cause.** Unsettled flows pin the log, so heartbeats, ticks, idle steps and other sources' leases used up the reserve. Below half of it followers dropped all large entries, those of settling too.

**Fix.** Members tell the roster when their disks are exhausted. A follower takes any entry of a group that has no quorum without such a disk. While settling is overdue, only the leases that it waits for are taken, and after 30 s without one ticks and idle steps stop. The reserve grows with the pinned log, since settling's moves and snapshots do. Events that bring no progress are taken for 90 s or 24 MiB, and then refused until settling moves. The sixteenth is an estimate, not a bound. [ops-2](replication.md#ops-2-a-node-whose-disk-filled-first-stayed-full), [ops-6](leases.md#ops-6-a-slow-lease-source-never-woke-a-dormant-cluster) and [ops-7](leases.md#ops-7-a-rival-lease-sender-used-up-the-reserve) changed these rules.

**Cost.** In that state heartbeats and lease sources that are ahead get 429, and answers are stale. The stop counts as an outage, so closing pauses afterwards. With a long backlog, flows are refused sooner. A sender that retries such events with no deadline must be restarted or retired.

**Test.** `TestALeaseOutageThatFillsTheDisksEndsWithTheSourcesReturn` and `TestEventsWithoutProgressDoNotUseUpTheReserve` in `internal/node`; `TestExhaustedDisksTakeTheLargeEntriesThatNeedThem` and `TestTheReserveGrowsWithTheLogThatIsKept` in `internal/cluster/replica`.

## stores-4: with full disks, the awaited source was stuck in a `Send` that repeated its progress

**Found by** a tester, as stores-4.

**Showed.** It retried that request for ever, and never sent the one that settling needed. It came with the fix of [storage-4](ingest.md#storage-4-disks-that-filled-in-a-lease-outage-stayed-full).

**Cause.** Rationing refused a pure repeat with a status that means to try again.

**Fix.** The node answers it from its view, and writes nothing.

**Cost.** Such an answer may be a moment old.

**Test.** `TestALeaseOutageThatFillsTheDisksEndsWithTheSourcesReturn` in `internal/node`, whose new step fails without the fix.
