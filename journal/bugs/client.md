# Bugs in the client and its spool

## backup-8: a new cluster gave an all-clear for the time before it

**Found by** a tester, as backup-8.

**Showed.** A probe went on from a lost or replaced cluster to a new one. That answered "no callers", final and fully watched, back to the probe's start.

**Cause.** Every request gave the run's start as `watching_since`, and a log took that as watched though another cluster had the flows.

**Fix.** The Go probe moves `watching_since` up to what has been acknowledged. The cluster that gave those acknowledgements keeps the least, so nothing changes there, and any other counts only the time whose flows it gets. A cluster that the probe comes back to sees the jump, and marks it `flows_lost`. For other senders, a run whose first batch is missing watches only from its first time in this log. A cluster ID in each batch was rejected: it would have changed the batch and spool formats, and would not say where the other cluster left off.

**Cost.** None measured. The window in which the probe moves counts as watched, as does the one in which a probe starts.

**Left.** A sender that keeps its `watching_since` and reaches the new cluster with a heartbeat, as a quiet probe of 0.4.0 does, is believed. Nothing tells it from one that had no flows.

**Tests.** `TestAProbeClaimsNoTimeThatAnotherClusterTook` in `client`; `TestARunWatchesNoTimeBeforeTheBatchesThatThisLogHas` and `TestTimeThatARunSentElsewhereIsMarked` in `internal/ingest/flowlog`.

## clients-1: a restarted probe's live batch closed the windows of its own spool

**Found by** a tester, as clients-1.

**Showed.** A probe that never calls `Advance` was cut off for 200 s, and restarted meanwhile. 490 to 810 of its 2,040 flows were late.

**Cause.** The new run's first batch is live, so it went first. It has no gap before it, and the cluster inferred progress from it.

**Fix.** While a probe has no progress to state, the client sends its runs one after the other. [owners-4](ingest.md#owners-4-a-new-run-took-inferred-progress-past-a-missing-seq) covers a gap that the cluster knows of, and the manual tells other senders what the cluster can't know.

**Rejected.** Holding inferred progress in the cluster after every run that did not end. Each crash of a probe would cost 5 minutes of finality.

**Cost.** After such a restart, that probe's new flows wait until its spool has drained. A probe that calls `Advance`, as the agent does, is not held.

**Test.** `TestWithNoProgressStatedANewRunWaitsForTheSpoolOfEarlierOnes` in `client`.

## clients-7: Hubble's lost events marked the wrong windows

**Found by** a tester, as clients-7.

**Showed.** Events lost at 55 s of a 60 s capture marked only its first two windows.

**Cause.** The whole count went on the file's first batch, and a notice ends at its batch's newest flow.

**Fix.** A source of its own reports the loss over the file's whole span. Hubble says when it noticed a loss, not when that was, so a narrower notice would be a guess.

**Cost.** One more source for each such file.

**Test.** `TestEventsThatHubbleLostMarkTheWindowsOfAllItsBatches` in `test/e2e`, which fails without the fix.

## clients-8: one expired flow got its whole batch refused

**Found by** a tester, as clients-8.

**Showed.** A new probe added 1,000 current flows and one of 40 days ago. All 1,001 were refused as `expired`, for good.

**Cause.** Strays were told by the probe's stated progress, and there is none in the first batch of a run, or in a probe that never calls `Advance`.

**Fix.** A batch is also divided wherever its flows leave a gap of over an hour that is longer than all that follows it. The older part takes the lower `seq`, or inferred progress would pass it. A plain limit on a batch's span was rejected, since it would cut a sparse replay into thousands of batches.

**Cost.** Two passes over a batch's times in the probe. The client does not know where history starts, so a replay whose flows run evenly across that line is still refused as one batch, kept, and reported by `Flush`.

**Test.** `TestAnExpiredFlowTakesNoneWithItBeforeProgressIsStated` in `client`. Without the fix, 4 flows are refused in place of 1.

## clients-9: a refused batch swallowed `Probe.Lost`

**Found by** a tester, as clients-9.

**Showed.** After `Lost`, a batch that was older than history was refused, and the windows were final with no notice.

**Cause.** The count went on the next batch, even one of strays, and nothing took it back.

**Fix.** It goes on the main batch. If that is refused for good, damaged or dropped, its count is reported by another request.

**Cost.** A refused batch that stays in a spool reports its loss again at each restart.

**Test.** `TestALossOutlivesTheRefusalOfItsBatch` in `client`. Without the fix, 10 flows are reported in place of 15.

## feeds-22: A 3 s stall of the spool's disk makes the probe lose datagrams, with a notice

- **Found by:** a tester (feeds-22).
- **Cause, by the tester's reading:** The client holds `mu` while it syncs a batch, which stops the loop that reads packets.
- **Fix:** A timed cut takes the open flows, and spools them under a lock of its own. `Advance`, and an `Add` that fills no batch, do not wait for it.
- **Not fixed:** An `Add` that fills a batch of 10,000 flows still waits for the disk, so a busy probe can still lose datagrams, with a notice.
- **Cost:** A second buffer of open flows.
- **Test:** `TestProbeTakesFlowsWhileItsDiskStalls` in `client`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

## inputs-5: an import through a tunnel put its flows in another cluster

**Found by** a tester, as inputs-5.

**Showed.** The far cluster advertised loopback addresses at which another cluster listened here. All flows went to that one, and the import exited 0.

**Cause.** The router trusted every advertised address.

**Fix.** A request to an advertised address names the cluster in `Leasemap-Cluster` until that address has once led there. A node of any other answers 421 before it looks at the token, and is passed over for 15 s. Naming the cluster for ever was rejected: a client whose seeds are gone could not follow a restore.

A node of 0.4.0 or earlier ignores the header. So a node repeats it in its answer, and an address counts only once that has been seen: in a stream's handshake, or else in a `GET /readyz` before the first `POST`. Asking each node for its routing was tried first, and failed `TestSendersFindTheNewLeaderWithoutAStampede`.

**Cost.** A new optional header, and one small request more to each advertised address. Behind a proxy that drops the header, a client uses only its seeds. If the far cluster is itself of 0.4.0 or earlier, it has no ID to name.

**Test.** `TestFlowsDoNotGoToAnotherClusterAtAnAdvertisedAddress` in `client`, and `TestARequestForAnotherClusterIsNotTaken` in `httpapi`.

**Since 0.5.0** a client uses no advertised address of a cluster that has no ID, which closes the last case. [The check itself was kept](../code-size.md#what-was-kept-and-why).

## inputs-9: lease sources did not learn new nodes

**Found by** a tester, as inputs-9.

**Showed.** After a move to new machines, a `LeaseSource` dialled the old ones for ever.

**Cause.** The router asked who the nodes are only once, and after a failure.

**Fix.** Commit 388893b has it ask every 10 s while requests succeed.

**Cost.** One small request in 10 s.

**Test.** `TestAClientLearnsTheNodesLateAndAStartingNodeTakesNoneAway` in `client`.

## inputs-10: a flow from the future pinned a probe's progress

**Found by** a tester, as inputs-10.

**Showed.** With a blind spell or a loss in the stray's batch, or a flow 31 s ahead batched with one 50 minutes ahead, finality stood still.

**Cause.** A refused batch holds progress at its earliest time, which a loss lowers to its own start.

**Fix.** Only the timely batch of a cut reports a loss or blindness. If there is none, the next tick sends a heartbeat. Flows from the future are batched in spans of 30 s.

**Cost.** Up to 64 batches for one cut's future flows. Any further spans share the last.

**Test.** `TestStraysReportNeitherLossNorBlindness` and `TestAFlowThatIsSoonDueWaitsForNoneThatIsNot` in `client`.

## inputs-22: a second restart dropped the report of a damaged spool file

**Found by** a tester, as inputs-22.

**Showed.** A final window lacked a synced flow, and had no notice for 5 minutes.

**Cause.** The file was renamed as soon as it was read, and the loss was then only in memory.

**Fix.** The damaged batch stays in flight, holding progress, until the cluster acknowledges its loss. Only then is the file renamed.

**Cost.** A file with 0.4.0's name may be reported twice, if the probe stops between the two.

**Test.** `TestDamageIsReportedThroughASecondRestart` in `client`.

## inputs-23: a partial file on a read-only disk kept a probe from starting

**Found by** a tester, as inputs-23.

**Showed.** `NewProbe` failed, and no synced batch was sent.

**Cause.** `scan` returned the error of removing the file.

**Fix.** It passes over the file.

**Cost.** None.

**Test.** `TestAPartialFileThatCannotBeRemovedIsPassedOver` in `client`.

## inputs-24: after a damaged spool file, Close left the source's hold

**Found by** a tester, as inputs-24.

**Showed.** `Close` returned nil, and finality was 75 s behind and growing.

**Cause.** An end waits for every `seq`, and the damaged batch's never came.

**Fix.** A file's name now says which batch it holds, and the loss is sent as an empty batch under that name. If the cluster has the batch itself, nothing was lost, and nothing is marked.

**Cost.** Longer file names, which 0.4.0 still reads. The wait remains for a file that 0.4.0 wrote, and for one that can't be read but is kept for the next start.

**Test.** `TestADamagedFileLeavesNoSeqMissing` in `client`.

## inputs-27: one old flow in a blind spell marked all history since

**Found by** a tester, as inputs-27.

**Showed.** A spell of 5 s put `probe_blind` on ten days.

**Cause.** The stray's batch said `blind` too, and a notice starts no later than its batch's first flow.

**Fix.** As for inputs-10, strays report no blindness.

**Cost.** None.

**Test.** `TestStraysReportNeitherLossNorBlindness` in `client`.

## inputs-28: whois asked no second node after a stale answer

**Found by** a tester, as inputs-28.

**Showed.** With long names it gave the previous tenant, labelled stale, though two nodes knew better.

**Cause.** `isStale` read only the first 300 bytes.

**Fix.** It looks through the whole answer, and decodes one that may be stale.

**Cost.** A stale answer is parsed twice.

**Test.** `TestAStaleAnswerIsKnownHoweverFarInItSaysSo` in `client`.

## inputs-32: a large lease request never got through a slow link

**Found by** a tester, as inputs-32.

**Showed.** Eight calls of 15 s all failed, for a request that takes 7 s.

**Cause.** Timeouts allowed for 2 MB/s, and grew too slowly within one call.

**Fix.** After one timeout they allow for 100 kB/s, then 50, then 25. Keeping the patience between calls was rejected: a caller with a short deadline would never leave a hung node.

**Cost.** A large request that meets a second hung node waits longer: 10 s more for each MB.

**Test.** `TestALargeRequestSoonGetsTheTimeThatASlowLinkNeeds` in `client`.

## probe-9: with one node paused, calls that waited took a minute

**Found by** a tester, as probe-9.

**Showed.** Calls to new ports showed after 53 to 60 s.

**Cause.** The paused node took the whole query's time, and that one failure counted as an outage, with 30 s of waiting after it.

**Fix.** Each node but the last has a second, and only two failures in a row are an outage. The script's worst wait is 3 s.

**Cost.** A node that takes over a second has its query repeated at another.

**Test.** `TestForwardsTurnsFromANodeThatHangs` in `client`, and `TestOneFailedQueryDoesNotHoldCallsForLong` in `agent/internal/probe`.

## probe-21: a probe that kept losing flows stated no progress

**Found by** a tester, as probe-21.

**Showed.** With a loss every 100 ms and syncs of 70 ms, progress never moved.

**Cause.** No progress at all was stated while any loss was unreported, and there always was one.

**Fix.** A loss keeps the progress that had been given before it, and holds progress only there.

**Cost.** `Lost` must come before `Advance` passes the lost flows, as it always had to for its notice to be sure.

**Test.** `TestAProbeThatKeepsLosingFlowsStatesProgress` in `client`. Without the fix, progress is 0.

## record2-4: a starting node's empty routing makes clients forget the nodes that they had learnt

**Found by** a tester, as record2-4.

**Showed.** After its one given node was replaced and all were restarted, a sender dialled only that one. 107,000 flows that `Add` had taken were never acknowledged.

**Cause.** A node answers with empty lists until it has a view, and the client took that for the list.

**Fix.** The client ignores an empty list.

**Cost.** None.

**Test.** `TestAClientLearnsTheNodesLateAndAStartingNodeTakesNoneAway`.

## record2-9: a lease source asks for the other nodes only once, so it can't fail over

**Found by** a tester, as record2-9.

**Showed.** With its one node dead, it stood still beside two healthy ones, and nothing settled.

**Cause.** One try for the routing counted as done even if it failed, and only a failure brought another.

**Fix.** A client asks until it has been told. One that makes requests asks again every 10 s. Once a minute was tried first, and missed two nodes that were replaced just before the third died.

**Cost.** One more request every 10 s for each lease source.

**Test.** `TestAClientLearnsTheNodesLateAndAStartingNodeTakesNoneAway`.

## senders-1: a restarted probe vouched for flows that its last run had lost

**Found by** a tester, as senders-1.

**Showed.** A probe was killed in an outage with calls still in memory. Their windows were final without them, and with no notice.

**Cause.** The old run's batches were stamped with the new run's progress, which the cluster took for the old run's.

**Fix.** Each spool file has the time before which its run had put every flow on disk, and is stamped no further.

**Cost.** Spool files of earlier releases have no such time, so the windows of their backlog get `flows_lost`.

**Test.** `TestARestartedProbeVouchesOnlyForWhatItsLastRunDid` in `client`, which fails without the fix.

## senders-5: unreadable spool files held up every other batch

**Found by** a tester, as senders-5.

**Showed.** After the spool's disk failed, the batches in memory were never sent, and progress stood still.

**Cause.** Each sender retried its file for ever.

**Fix.** Such a batch is kept as a refused one is, and frees its sender. After a minute its flows are reported as lost. The file stays, for the next start.

**Cost.** Progress waits for that minute.

**Test.** `TestUnreadableFilesHoldUpNoOtherBatch` in `client`, which fails without the fix.

## senders-6: one unreadable spool file kept a probe from starting

**Found by** a tester, as senders-6.

**Showed.** With one bad inode the probe exited at each start, and sent none of 16 sound files.

**Cause.** Only a bad checksum counted as damage.

**Fix.** A file that can't be read is reported as lost, and left where it is. A lack of permission still stops the start, since an operator can cure that.

**Cost.** None.

**Test.** `TestAProbeStartsWithAFileThatCannotBeRead` in `client`, which fails without the fix.

## senders-7: a spool disk that hung stopped the probe altogether

**Found by** a tester, as senders-7.

**Showed.** With its file system frozen, a probe sent nothing, logged nothing, and did not stop.

**Cause.** The spool was written with the probe's lock held, and with no time limit.

**Fix.** A read or write that takes 10 s counts as failed, so batches wait in memory and are sent. No other starts until it returns. Then its file and those of the batches that were stored meanwhile are removed. The directory stays locked until then.

**Cost.** `Add` may wait 10 s, once. The kernel does not let a process go while one of its threads waits for a frozen disk. A probe that starts on such a disk still waits for it.

**Test.** `TestAProbeSendsAndStopsWhileItsDiskHangs` in `client`.

## senders-9: a blind spell in an outage got its notice on later windows

**Found by** a tester, as senders-9.

**Showed.** A window in the midst of the spell was final with no notice.

**Cause.** An earlier batch stated progress past the spell before the batch that carried its reason arrived.

**Fix.** A spell holds progress as a loss does, until a request that reports it is stored.

**Cost.** A blind probe's progress is one request behind.

**Test.** `TestProgressDoesNotOvertakeAReportOfBlindness` in `client`, which fails without the fix.

## senders-11: one loss in a long backlog got the probe passed over as it drained

**Found by** a tester, as senders-11.

**Showed.** 6,850 of 24,000 flows counted, and the rest were late.

**Cause.** That of [probe-21](client.md#probe-21-a-probe-that-kept-losing-flows-stated-no-progress): a batch that reported a loss held progress at zero. That fix left the batches of an earlier run's spool.

**Fix.** Those hold it at the progress in their spool file.

**Cost.** None.

**Test.** `TestALossInAnEarlierRunsSpoolHoldsOnlyItsOwnTime` in `client`, which fails without the fix.

## vouch-12: after a restore at the same addresses, an agent shunned its only seed for a minute

**Found by** a tester, as vouch-12.

**Showed.** After a restore or replacement at the same addresses, an agent with one seed can shun it for a minute, and so be late.

**Cause**, from reading. A 421 neither ranks a node last nor refreshes the routing, so the client alternates between two unconfirmed nodes while its seed is shunned.

**Fix.** When no node is in good standing, the client takes the one that has gone longest without failing. An answer from another cluster now counts as a failure there. All 24 agents were back within 2 s, where 8 had taken 54 s.

**Cost.** None.

**Test.** `TestASeedThatWasDownIsTriedBeforeNodesThatAreAnotherClusters` in `client`.
