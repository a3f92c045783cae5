# Bugs in shards and history

## answers-12: after shards were added, one ghost cut off a proxy's callers

**Found by** a tester, as answers-12.

**Showed.** As a cluster grew from 3 to 19 nodes, checkout's only caller became quiet and possible for about 100 s.

**Cause.** A new shard has no hops from before its first window. So that all shards follow a proxy alike, all dropped their habits at that window.

**Fix.** While the hour before the settled mark reaches back past the newest shards, the asker reads the habits from shard 0, which has every window, and sends them with each question. Copying the hops into new shards was rejected, since it would change what the logs hold.

**Left.** A shard's index of windows that are held open for minutes uses its own habits. That can affect only a quiet caller's `via` and `last_seen`.

**Cost.** In that hour a live question carries the habits, and about one a second takes one more round trip. If shard 0 does not answer, the old rule holds.

**Test.** `TestANewShardFollowsAProxyOnTheHabitsOfTheFirst` in `internal/count/shard` and `TestEveryShardIsLentHabitsForAnHourAfterAGrowth` in `internal/query`. Both fail without the fix.

## bounds-3: one node with little memory made roomy nodes refuse

**Found by** a tester, as bounds-3.

**Showed.** With one node of six at 150 MiB, three of the five with 2 GiB answered 429 to every blast radius.

**Cause.** A replica that gave up at its own bound sent that as a good reply, so no other replica was tried.

**Fix.** After such a reply the asker puts the question again by a second method, in which a replica that lacks the memory passes, and the search goes on. If all pass, the first reply stands. Passing at once was rejected: where all replicas are small, the refusal would have become a partial answer that blames the network.

**Left.** A roomy node still refuses if every replica of some shard is small.

**Cost.** Such a shard's part takes a second call, of up to 2 s. A question that is too large everywhere is read up to its bound again before it is refused: once if the bound is the asker's, and else by each replica for up to 400 ms. Shards have one more method.

**Test.** `TestAReplicaThatLacksTheMemoryLeavesAQuestionToAnother` in `internal/count/shard`, which fails without the fix. It covers the replica's side; the asker's second call was checked with the tester's script, on six nodes.

## bounds-8: a blast radius listed a gateway for calls that it never made

**Found by** a tester, as bounds-8.

**Showed.** A service that had called 24 others through a gateway began to call them directly. For 3 of them the radius had the gateway as a quiet caller, and its other callers as possible.

**Cause.** A gateway's earlier relays are its own calls unless an earlier edge went on by them. A shard left out the earlier ways of each pair that still had an edge there, so the result depended on the hash.

**Fix.** For the whole graph, a shard also lists the ways through middleboxes that a pair has left. Quiet callers are the same, since the asker drops the pairs that have an edge in any shard.

**Cost.** A search among the range's edges for each earlier way through a middlebox.

**Test.** `TestTheGraphListsAWayThroughAGatewayThatItsCallerHasLeft` in `internal/count/shard`, which fails without the fix.

## history-4: a paused node retired a live source again

**Found by** a tester, as history-4.

**Showed.** `sources retire` went round a paused node, and the source came back. When the node woke, the source's leases were released again, and final windows had only unattributed flows, with no notice.

**Cause, fix and cost** are those of [backup-11](api.md#backup-11-a-paused-node-carried-out-an-old-order). A ticket also records how the source stood, so that an order whose only copy is late leaves a source that has come back.

**Test.** `TestALateCopyOfAnOrderChangesNothing` in `test/e2e`, and `TestAnOrderLeavesASourceThatCameBackOrEnded` in `internal/base/once`.

## history-5: a paused node lowered retention again

**Found by** a tester, as history-5. It is [backup-11](api.md#backup-11-a-paused-node-carried-out-an-old-order), which has the cause, fix, cost and test.

**Showed.** `retention` was set to 2h on an empty cluster, and back to 30d. A day of history was loaded. The paused node woke, and 3 of 24 final flows were left.

## history-9: `last` in a heartbeat did not wait for a missing seq

**Found by** a tester, as history-9. It is the same bug as [owners-3](ingest.md#owners-3-last-in-a-heartbeat-did-not-wait-for-a-missing-seq), which has the cause, the fix and the test.

## limits-1: a month of light traffic killed nodes, at each restart too

**Found by** a tester, as limits-1.

**Showed.** An import with a few flows in each of 250,000 windows killed nodes that had 512 MiB. So did a dozen batches of 90 bytes.

**Cause.** A shard kept about 500 bytes for each window that was open or had late rows, and could spill only the rows. Admission counted flows and bytes, but stage 1 also needs memory for each window.

**Fix.** Past 4,096 windows a shard packs runs of small ones into scratch files (`crate.go`), within a step too, and readers unpack one at a time. Admission charges each further window of a batch as 8 flows until it is counted. Refusing alone was rejected: an import holds its windows open until all are in, so it would never end.

**Cost.** A question about packed windows reads and decodes them. A reading can't leave out a move that touches over 16 such files. Sparse backlogs are taken more slowly. No format changes.

**Tests.** `TestAMonthOfLightWindowsTakesLittleMemory` and `TestShardsAgreeWithTheModelWhileTheirWindowsArePacked` in `internal/count/shard`, and `TestABatchIsChargedForItsWindowsUntilItIsCounted` in `internal/ingest/flowlog`.

## limits-6: after a port scan from a proxy, "what calls checkout" hung

**Found by** a tester, as limits-6.

**Showed.** A proxy had called 10,000 ports of a gateway within the hour. The question had no answer in 40 s.

**Cause.** `Candidates` found the proxy's backend once for each of its habits, and each time walked them all. Following hops did the same for each of the proxy's own ports.

**Fix.** Habits list each proxy once for each service. A proxy with many habits is judged from the window's own hops. A run of hops remembers the backends that it has found. With all 65,535 ports, the answer took 0.25 s.

A shard's reading also had no deadline, and went on after its asker had left: see [old-5](answers.md#old-5-one-large-answer-killed-a-node).

**Cost.** None measured.

**Test.** `TestAPortScanCostsItsPortsOnce` in `internal/count/collapse`.

## storage-5: a damaged minute that peers had summed was never repaired

**Found by** a tester, as storage-5.

**Showed.** A node asked for the file for ever, and its snapshots spread the gap, until a final hour had 68 of 200 flows on every node. Status was healthy.

**Cause.** Repair asked only for the same name, and roll-ups waited for it.

**Fix.** If the file is past fine retention, the replica takes its peers' hour files, oldest first, in place of its detail. Taking only the damaged hour would drop the detail of earlier hours that have no file yet. A file that no peer gives is a problem in status.

**Cost.** None.

**Test.** `TestAMinuteThatPeersHaveSummedIsMadeUpByTheirHour` in `internal/count/shard`, and `TestAFileThatNoPeerGivesIsAProblem` in `internal/cluster/replica`.

## storage-8: a stopping node answered without routes, and called that final

**Found by** a tester, as storage-8.

**Showed.** During a SIGTERM, an answer had 7,890 of 8,520 flows, with every window final and no warning. The rest were left at the gateway.

**Cause.** A stopping node drops its control state while reads are under way. A shard asked for the lease table once for each window, and took nil for "no routes". Sealing did the same.

**Fix.** A read or a job takes the view and the table once, and fails or waits if either is missing. Another replica then answers. Two unchecked uses in the hinter, which could have panicked, check too. The other readers of a missing view were read: they refuse, or keep more than they need.

**Cost.** None.

**Test.** `TestAReadHasAllItsRoutesOrFails`, `TestAReadFailsWithoutAView` and `TestNoFileIsSealedWithoutItsRoutes` in `internal/count/shard`. All three fail without the fix.

## tally-2: `--rebuild-after` ended the hold for a partition

**Found by** a tester, as tally-2.

**Showed.** With `--rebuild-after 20s` and a cut of 100 s, 64 of a new probe's 108 flows were late, though status promised a wait of 5 minutes.

**Cause.** A node that had been given up never counted as cut off.

**Fix.** It counts, and only `outage-pause` ends the hold. If its machine goes only after it was given up, the cut dates from when it fell silent, as in [groups-6](leases.md#groups-6-draining-a-machine-that-died-long-ago-stopped-finality-again).

**Cost.** A short `--rebuild-after` no longer shortens the wait for finality after a machine is lost.

**Test.** `TestTheHoldForAPartitionOutlastsTheRebuildingOfItsNode` in `internal/ingest/flowlog`.
