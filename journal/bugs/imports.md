# Bugs in imports and file readers

## backup-17: an import that ran across a restore said that all was in

**Found by** a tester, as backup-17.

**Showed.** The cluster was replaced by a restore during an import of 1,500,000 flows. The import exited with 0, and the windows were final with a fraction of them, all unattributed.

**Cause.** The importer never compared one answer with another.

**Fix.** It reads `cluster_id` from the routing before it begins, and before and after it ends its sources, and from each lease answer. If that changes it starts over, once. What the new cluster already has counts as a duplicate.

**Cost.** Three small requests. A cluster that is replaced and put back between two of these checks goes unnoticed.

**Test.** `TestImportStartsOverAtAClusterThatReplacesTheFirst` in `internal/tools/importer`, with and without lease events.

## bounds-1: a capture that was imported beside another counts again

**Found by** a tester, as bounds-1.

**Showed.** Two captures in one command and then one of them alone gave 3,040 of 3,020 calls.

**Cause.** The fix of old-16 gave joined captures one ID and one mark. Alone, a member has another ID, and seldom one of the samples.

**Fix.** Each member's own flows are worked out too. If joining changes no flow, the members stay apart, with the IDs that they have in any company. Otherwise each leaves a mark under the joined ID, and is checked against the cluster's marks, so it is refused in other company.

Not taken: skipping a known member and sending the rest, which counts their shared connections twice.

**Cost.** Captures that share a window are summed up and staged twice. Those that stay joined have one more source each.

**Test.** `TestCapturesThatShareNoConnectionCountOnceInAnyCompany`, `TestACaptureThatWasJoinedIsRefusedInOtherCompany`.

## bounds-4: importing all captures after each rotation is refused

**Found by** a tester, as bounds-4.

**Showed.** `import 1.json`, then `import 1.json 2.json`, which share a window and no connection, was refused.

**Cause.** As bounds-1.

**Fix.** As bounds-1.

If a connection was in both files in one window, the second command was still refused. Captures that follow one another now share the joined flows out by time, so the first keeps its ID, and the second has one that a third does not change. A share that differs from its capture alone leaves both marks, and is refused in other company.

Left: the command is refused if the new capture changes a flow that is in, as by showing that a handshake failed.

Captures that were imported one at a time counted a connection twice in the window of the cut. The cluster does not keep the connections, so such a capture is now refused while that window is open, unless every connection of the later one's first window begins with a SYN, or the sketch shows other addresses. A SYN that is repeated across the cut still passes.

**Cost.** Such captures are staged a third time. On a live cluster nearly every rotated capture must come with those before it.

**Test.** `TestARotatedCaptureThatGoesOnWithAConnectionIsRefusedAlone`, `TestCapturesThatShareNoConnectionCountOnceInAnyCompany`, `TestRotatedCapturesThatShareAConnectionCountOnce`, `TestARotatedCaptureIsRefusedIfAnImportedOneWouldChange`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.

## bounds-6: the tail of a log without source ports counts again

**Found by** a tester, as bounds-6.

**Showed.** 400 of 300 calls.

**Cause.** Without ports all four samples were needed, and no head or tail has both ends.

**Fix.** A file is refused if it begins or ends with the same flow as a marked one, at a fraction of a second.

Not taken: believing any sample with a fraction. Two busy firewalls that log milliseconds would often be refused.

Heads, tails and partial overlaps with whole seconds look like another machine's log. They are now refused as possible repeats, by the sketch of [files-3](imports.md#files-3-importing-a-log-again-after-it-has-grown-counts-its-old-lines-twice).

**Cost.** Two logs of distinct calls that begin or end with equal rows, to a fraction of a second, are refused. So is a later log of other calls with the same rows. Both need `--distinct`.

**Test.** `TestOverlappingStretchesWithNoPortsAreRefused`, `TestNoExcerptOfAnImportedFileCountsAgain`, and `TestAFileThatRepeatsAnothersFlowsIsRefused`, "its tail, with no ports" and "its head, with no ports".

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## bounds-10: a filtered capture beside another has its good calls counted as failed

**Found by** a tester, as bounds-10.

**Showed.** 30 of 30 good calls were failed.

**Cause.** Whether a capture is filtered was judged after the join.

**Fix.** It is judged for each file. Its calls are unsure, with `flows_lost`, unless another file shows how they went.

**Cost.** A node whose capture has only refused calls gives a notice, and no failed flows.

**Test.** `TestAFilteredCaptureShowsNoFailuresInCompany`.

## bounds-13: a true capture of an outage is refused

**Found by** a tester, as bounds-13.

**Showed.** One pod's capture, whose only Service had no backends, was refused for a filter that it did not have.

**Cause.** It has only the socket events from before a backend is chosen. A capture of good calls that was taken with `--to-service` has the very same events.

**Fix.** The premise was wrong: [Cilium sends no event for a Service with no backend](../capture-coverage.md). Such a capture is of calls that were not refused there, so it is now imported, with no failures and a notice.

**Test.** `TestCallsThatOnlySocketEventsShowAreCountedAndNotFailed`.

## bounds-16: captures of different times were all held in memory

**Found by** a tester, as bounds-16.

**Showed.** 40 captures that shared no window took 584 MiB, against 133 MiB in 0.4.0.

**Cause.** No capture was finished until all were read, since any two might share a window.

**Fix.** Each capture's connections wait in the temporary file once it is read. They come back one group of shared windows at a time. The 40 take 130 MiB.

Not taken: a first pass for the files' times, since standard input can be read only once.

**Cost.** More room in `$TMPDIR`. Captures that are chained by shared windows, as rotated ones are, are still in memory together.

**Test.** `TestCapturesOfDifferentTimesAreNotInMemoryTogether`, `TestAShelvedCaptureComesBackAsItWas`.

## bounds-18: an import hangs and fails if one of its nodes has just paused

**Found by** a tester, as bounds-18.

**Showed.** It used up its whole timeout on one question.

**Cause.** The healthy node refused once, and that try then waited for the paused node.

**Fix.** Each try has 5 s, and twice as long after each that runs out.

**Cost.** A question that takes over 5 s is asked again.

**Test.** `TestAQuestionThatHangsIsAskedAgain`.

## clients-3: a commented CSV row was imported

**Found by** a tester, as clients-3.

**Showed.** The row `# search-1,search,10.0.0.1,…` leased the address to `search`, so the final caller was wrong.

**Cause.** A line was tested for being a comment only after it had failed as a record.

**Fix.** Comments are told on the raw line, before it is parsed, so a quote in one does no harm either. A record that may have been meant as a comment, such as `#cart-1,…`, is refused.

**Cost.** A first column whose values start with `#` gets the file refused.

**Test.** `TestACommentedRowIsNeverARecord` in `internal/tools/records`, which fails without the fix.

## clients-4: one name of a field hid another

**Found by** a tester, as clients-4.

**Showed.** With a `type` column, a firewall's `action` was ignored, and denied calls were final as good.

**Cause.** Only the best-ranked name of each field was kept. The same hid `expires_at` behind an empty `released_at`, a `netmask` behind `ports`, and a true `reply`.

**Fix.** Every column of a verdict, an end, a reply mark or a refused field is read.

**Cost.** Some files that were misread are now refused. A file whose verdicts were hidden gets another id, so it must not be imported again into a cluster that has it.

**Test.** `TestNoNameOfAFieldHidesAnother` in `internal/tools/records`, which fails without the fix.

## clients-5: rows above a CSV header were dropped

**Found by** a tester, as clients-5.

**Showed.** 40 flow rows, a header and 10 more rows imported as 10 flows, with no note.

**Cause.** Up to 49 lines before the first header were taken for titles, unread.

**Fix.** A line above the header that looks like a record gets the file refused, with its line. Reading it under the later header would be a guess at its columns.

**Cost.** Such a file needs its header moved to the top.

**Test.** `TestRecordsAboveTheHeaderAreRefused` in `internal/tools/records`, which fails without the fix.

## excerpts-1: rotated captures lose their owners for the rest of the window of a cut

**Found by** a tester, as excerpts-1.

**Showed.** 200 of 300 flows were unattributed. On a live cluster none is now. **On a cluster of imports alone 52 still are,** with `TOO LATE` and `lease_too_late`.

**Cause.** As [feeds-2](lease-agents.md#feeds-2-captures-that-were-imported-again-with---hubble-leases-lost-their-owners). What is left: an import's end settles the whole window of its last event, so the renewal comes too late for that window.

**Fix.** That of feeds-2. The rest is open: an ended source would have to leave its last window unsettled, and then the last window of every import would never be final.

**Tried for the rest, and not kept.** The import stated its lease source complete up to its newest event, and did not end it. None of the three imports then said `TOO LATE`, but the windows were still not final when the script was stopped after 40 s. Leasing each address to the end of its last window was not tried: it is a guess, and gives a wrong owner if the address changes hands there.

**Test.** `test/known/excerpts/rotated-leases.py`, which is expected to fail.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug, and Go tests have replaced its script.

## excerpts-2: a rotated capture's calls were dropped

**Found by** a tester, as excerpts-2.

**Showed.** 3 flows of 10 were in, with exit 0.

**Cause.** The second capture had no flows alone, so the parts were sent in place of the joined file.

**Fix.** That is refused if the joined file has more flows than its parts.

**Test.** `TestACaptureThatNeedsAnImportedOneIsNotDropped`.

## excerpts-3: a node's calls that were left out had windows with no notice

**Found by** a tester, as excerpts-3.

**Showed.** Five final windows lacked a call, with no warning.

**Cause.** A loss spanned only the flows that were kept.

**Fix.** It spans the capture's events, and those of the captures after it that it is read with.

**Test.** `TestWitnessesCoverTheCallsThatAreNotCounted`.

## excerpts-4: an excerpt of a capture counted twice

**Found by** a tester, as excerpts-4.

**Showed.** 1,400 flows were counted of 1,200.

**Cause.** In the window of the cut, flows have later times, which proved them new.

**Fix.** In a capture's first window, only a new pair of ends is proof.

**Cost.** A capture of one window that an imported file covers may need `--distinct`.

**Test.** `TestAnExcerptOfACaptureIsRefused`.

## excerpts-5: an excerpt of several logs counts twice if it comes with them

**Found by** a tester, as excerpts-5.

**Showed.** 200 flows were counted of 100, with no source ports.

**Cause.** Files of one command were compared only in pairs.

**Fix.** A file is refused if the command's other files, between them, have its four samples to a fraction of a second.

If some of the logs are only in the cluster, the rule of [files-3](imports.md#files-3-importing-a-log-again-after-it-has-grown-counts-its-old-lines-twice) refuses it.

**Still open** with whole seconds, if all are in one command. With whole seconds, the logs of servers that share their callers have each other's rows by chance, so the same rule would refuse sound commands.

**Test.** `TestAnExcerptOfTwoFilesIsRefusedBesideThem`. The rest is `test/known/excerpts/excerpt-fuzz.py`, which is expected to fail.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug, and Go tests have replaced its script.

## excerpts-6: with random masquerading, a node was a second caller

**Found by** a tester, as excerpts-6.

**Showed.** 2,000 calls gave 68 of the node's. So did a pod that used a port again.

**Cause.** Any use of the pod's port by the node counted as its other view, and only a connection's first window as its start.

**Fix.** Only a view that was folded into it counts, and each window with a SYN is a start.

**Test.** `TestANodesLaterUseOfAPodsPortIsNotItsMask`.

## excerpts-7: a log that grew after an interruption left its holds for good

**Found by** a tester, as excerpts-7.

**Showed.** The import was killed among its lease events. The rerun exited 0, and nothing became final.

**Cause.** The file's sources held from the start, under an ID that the grown file does not have.

**Fix.** While the events go, one source holds the flows. It is named after the lease hold and the files, and an import that finds the lease hold unfinished ends such sources too.

Not taken: one name for all imports of these events, since the first to finish would end the hold of one that began after it.

**Cost.** One more source for an import with events and flows. An earlier import of the same events lost its hold to a later one with other files. That is [reruns-1](imports.md#reruns-1-another-import-of-the-same-lease-table-ends-an-interrupted-imports-hold-lost-data), whose fix gives each file its own hold.

**Test.** `TestAnInterruptedImportsHoldsEndThoughItsFilesHaveGrown`.

## excerpts-8: a flow of a final window proved an excerpt new

**Found by** a tester, as excerpts-8.

**Showed.** 60 flows were counted of 40, after an upgrade or a restore.

**Cause.** No mark covered that flow.

**Fix.** Only flows that could still count are looked at.

**Test.** `TestAFlowOfAFinalWindowDoesNotProveAFileNew`.

## excerpts-9: a failed handshake is two good calls if captures are cut at a window's edge

**Found by** a tester, as excerpts-9.

**Showed.** SYNs at 58.5, 59.5 and 61.5 s gave two flows, and none failed.

**Cause.** Only captures that share a window are read as one.

**Fix.** Captures are also read as one if a handshake is unanswered at the end of one, and the next has its SYN again, or its refusal, within the time that a retry may take.

Not taken: joining all neighbouring windows, which would hold every rotation in memory at once.

Left: captures that are imported one at a time, and a retry that passes over a whole capture.

One at a time, those SYNs still give two flows and no failure. The first capture's flow is stored as good, and an import can't change it. Refusing the second capture would lose all its flows, since it is refused beside the first too.

**Cost.** The next group of captures may be in memory beside the current one. A rotation that changes the verdict on an imported call is refused in a command with that capture, as with any other cut.

**Test.** `TestAHandshakeThatIsCutAtAWindowsEdgeIsOneCall` in `internal/tools/records`.

## excerpts-10: sound logs of many machines were refused

**Found by** a tester, as excerpts-10.

**Showed.** 25 of 100 were refused, one command each.

**Cause.** A file needs a flow that every overlapping sketch lacks, and bins prove that ever more rarely.

**Fix.** A sketch also keeps the range of its callers. Logs whose callers are mixed among each other's can still need `--distinct`.

**Cost.** Eight bytes more in a mark.

**Test.** `TestTheLogsOfManyMachinesAllCount`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## excerpts-11: rotated captures are refused though no flow changes

**Found by** a tester, as excerpts-11.

**Showed.** So it is with two nodes' captures, events out of order at the cut, and a masqueraded connection that spans it.

**Cause.** Flows are shared out only among captures that are strictly in turn.

**Fix.** **Open,** and not tried. Nothing counts wrongly.

**Test.** `test/known/excerpts/rotated-refused.py`, which is expected to fail.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug, and Go tests have replaced its script.

## excerpts-12: two sound logs were refused even with `--distinct`

**Found by** a tester, as excerpts-12.

**Showed.** One connection's last two requests lay on either side of the cut, in one whole second.

**Cause.** The first file's other uses of those ports can't be seen, and the row was taken for a certain repeat.

**Fix.** It is a doubt, which `--distinct` settles.

**Test.** `TestLogsWithAnEqualRowInTheSecondOfTheirCutMayBeCalledDistinct`.

## excerpts-13: imports of a log and of the same log grown both pass if they start together

**Found by** a tester, as excerpts-13.

**Showed.** 601 flows were counted of 301.

**Cause.** Both check before either has placed its mark.

**Fix.** An import lists the marks again after placing its own, so at least one of the two sees the other's. That one withdraws its marks, waits up to a second, and checks afresh. A mark's name has its attempt, and a source `import-withdrawn-ATTEMPT` voids all of that attempt's marks. Each withdraws before it checks again, so the two can't both be refused. Withdrawn marks hold the windows until the import goes on or is refused.

Only checking again was not enough: a source can't be deleted, so both imports could have been refused for good.

An import relies on an earlier mark of its file only if the file's own sources exist, since until then that mark may yet be withdrawn.

**Cost.** One more request for each import, and a second check if another import has begun meanwhile. An import that is killed between its mark and its withdrawal leaves a hold, to be retired.

**Test.** `TestOfALogAndItsGrownCopyThatComeTogetherOneCounts`, `TestOtherLogsThatComeTogetherAllCount`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## excerpts-14: a log of one instant that 0.4.0 imported counted again once grown

**Found by** a tester, as excerpts-14.

**Showed.** 150 flows were counted of 100.

**Cause.** The instant of the old file's last flow was taken for a cut.

**Fix.** It is shared time if that file has only one window.

**Test.** `TestAFileOfOneInstantFromAnEarlierReleaseMayNotGrow`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## excerpts-15: many logs with no source ports are slow to check

**Found by** a tester, as excerpts-15.

**Showed.** 100 logs of 5,000 rows took 34 s, and 5 s with ports.

**Cause.** Each doubtful pair is read in full.

**Fix.** **Open,** and not tried: it costs only time.

**Test.** `test/known/excerpts/many-portless.py`, which is expected to fail.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug, and Go tests have replaced its script.

## excerpts-16: events that Hubble lost left their window with no notice

**Found by** a tester, as excerpts-16.

**Showed.** Of two rotated captures, the second lost 500 events in the window of the cut, which was final with no warning.

**Cause.** That window's flows went to the first capture, and a loss spanned only the second's share.

**Fix.** That of [excerpts-3](imports.md#excerpts-3-a-nodes-calls-that-were-left-out-had-windows-with-no-notice). The tester's script passes with it.

**Cost.** None.

**Test.** That of excerpts-3.

## excerpts-17: an import that an unreleased build began keeps its hold

**Found by** a tester, as excerpts-17.

**Showed.** An import that 7dcf193 began, run again by a later build, exits with 0 and leaves the old mark's hold. It was run once.

**Cause.** The mark's name has changed.

**Fix.** None is needed: no release wrote such marks, and an import that 0.4.0 began is finished.

**Cost.** None.

**Test.** None.

## feeds-9: an interrupted import's hold stayed if the rerun had one more file

**Found by** a tester, as feeds-9.

**Showed.** The rerun exited 0, and no window settled again.

**Cause.** The lease hold was named after the flows too.

**Fix.** It is named after the events alone. An import that has sent them all may end it, and the cluster's rule for runs keeps it while a later one is at work. A rerun whose events differ still leaves the first lease hold, to be retired. It does end the holds of the files that it has.

**Test.** `TestAnInterruptedImportsHoldsEndThoughItsFilesHaveGrown`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug.

## feeds-11: a file counted twice with a further `--local` range

**Found by** a tester, as feeds-11.

**Showed.** 200 flows were counted of 100.

**Cause.** Fingerprints took in all of the ranges.

**Fix.** They take only the network's name, and only if an end is in it. The second import is refused.

**Test.** `TestAFileIsKnownWhateverRangesItsNetworkHas`.

## feeds-12: the head of an unsorted log counted again

**Found by** a tester, as feeds-12.

**Showed.** 2 of 6 heads passed.

**Cause.** A mark's samples are by time, and a head may have none of them.

**Fix.** None of its own: the check for excerpts, which came after the tester's commit, refuses all six.

**Test.** `TestNoExcerptOfAnImportedFileCountsAgain`.

## feeds-18: a handshake that hung counted as good if it ended in its window

**Found by** a tester, as feeds-18.

**Showed.** Ten handshakes of 7 s gave no failed flow.

**Cause.** A window with traffic was not looked at for SYNs.

**Fix.** A window keeps the time of its first traffic. SYNs that all come before that belong to the handshake.

**Cost.** Such a capture has another ID than in 0.4.0, so it is refused while the windows of that import are open.

**Test.** `TestAHandshakeThatHangsFailsWhereverItsWindowEnds`.

## feeds-24: a capture of lost events alone left no notice

**Found by** a tester, as feeds-24.

**Showed.** The other captures' windows had no `flows_lost`.

**Cause.** A loss is placed by its file's flows.

**Fix.** Such a capture is refused.

**Test.** `TestACaptureOfLostEventsAloneIsRefused`.

## files-1: a masqueraded call drew its node as a second caller

**Found by** a tester, as files-1.

**Showed.** The pod and `node:worker-3` each called once.

**Cause.** Translations were undone only where Hubble gave `source_xlated` or a Service's name.

**Fix.** `node_nat.go` joins the views on both sides of a node by the caller's port and the moment, for masquerading, node ports and both in turn.

**Cost.** A capture that has this case now gives other flows, and so another file id. It must not be imported again into a cluster that has it from an earlier release.

**Another port.** If the node changes the caller's port too, nothing in the events ties the two views, or tells the second from a call of the node's own. A node's connection to an outside host that begins within 50 ms after a pod's is now left out, one for each pod's connection that has no other view, with a note and `flows_lost`. That costs a node's own call if it comes at such a moment.

That missed a connection that was open before the capture, whose views are sampled seconds apart. Pairing those would leave out a kubelet's connection to the API server whenever a pod has one too. A call to a pod on another node is not paired either.

**Tried for the rest, and not kept.** A node's connection with no SYN was left out if a pod's to the same callee began within 10 s of it at that node, and callees that are pods were included. The script then passed. But a node's own call to a pod was lost, and `TestACallThatANodePassesOnCountsOnceFromItsCaller` failed. The script's two events are just what a pod and its node give if each has a connection to that host, so any rule that passes it drops true calls. It would also give imported captures other ids.

**The rest, fixed.** Such a connection is now [a witness](../capture-coverage.md), open or not and whatever its callee. It is neither counted nor dropped.

**Test.** `TestACallThatANodePassesOnCountsOnceFromItsCaller` in `internal/tools/records`, and `TestANodeWhoseCallMayBeAPodsIsOnlyAPossibleCaller`. Each fails without its fix.

## files-2: a whole connection was charged to the tenant at its end

**Found by** a tester, as files-2.

**Showed.** A row with `start` and `time`, between which its address changed hands, went to the new tenant.

**Cause.** `start` was ignored beside `time`.

**Fix.** A flow or an acquire whose two times differ is refused, and the message says which to keep. Preferring `start` would be a guess: in some logs it is the start of a reporting interval.

**Cost.** Calico's flow logs, which have both, need one of them removed.

**Test.** `TestARowWithTwoTimesIsRefused` in `internal/tools/records`, which fails without the fix.

## files-3: importing a log again after it has grown counts its old lines twice

**Found by** a tester, as files-3.

**Showed.** 100 lines, then 101, gave 201 flows.

**Cause.** A cluster knows a file by a hash of all its flows, and nothing of the flows themselves.

**Fix.** Before its flows, each file leaves a mark: a source whose name holds the fingerprints of its earliest and latest flows and of the two with the least hashes. An import asks for the marks (`GET /v1/imports`, with the flows token), and refuses a file that has all four of another's, or one with a source port where their times overlap. Batches that the cluster would refuse as too old are not sampled, so a trimmed file may come again.

Not taken: counting the shared lines once by the hash of each prefix, which serves only a log that grows at its end; refusing on any one equal row, since distinct calls give equal rows without source ports, or in the second at which a log was rotated.

**Excerpts.** Five lines from a log's middle still gave 305 of 300 flows. Four samples can't show that a file is an excerpt, so the question is turned round: a file within earlier ones' times must prove that it is none. The mark now has that time, and 72 bytes that keep the least hash in each of 72 bins. A flow with a lesser hash is certainly not in that file. With no such flow the file is refused, unless its windows are final or the user gives `--distinct`. No excerpt passes, however it was chosen.

Not taken: a Bloom filter, which fills up in the 512 bytes of a name.

**Some lines among new ones.** Such a file has that proof, and passed. No mark of a fixed size can tell one repeated line from a new one, so the rule is now that every flow which could still count must be proved new, or the file is refused short of `--distinct`. The sketch also bounds the callees and notes the networks, so that one server's or network's log is told from another's. Files of one command are compared in full: the fingerprints of their rows with source ports are sorted in temporary files, 4 million at a time.

Left: repeated lines with no source ports in one command, since distinct calls give equal rows, and those in the whole second in which two files meet.

**Cost.** Two more passes over the staged flows, one more source for each file, and one more request. An import needs every flow log to answer before it starts. A mark's name has about 280 characters. A file of other calls between the same addresses is refused while it shares open windows with an imported one, and so is a rotated log whose lines are out of order at the cut. It needs `--distinct`, or that file in the same command. Files of one command and one time take another pass and a sort.

**Test.** `TestOneRepeatedLineAmongNewOnesIsRefused`, `TestOtherCallsBetweenTheSameAddressesCountInOneCommand`, `TestTheLogsOfServersWithTheSameCallersAllCount`, `TestAnExcerptOfSeveralImportedFilesIsRefused`, `TestAnExcerptIsRefusedBesideItsImportedFile`, `TestNoExcerptOfAnImportedFileCountsAgain`, `TestOtherCallsOfAnImportedFilesTimeCount`, `TestAFileThatRepeatsAnothersFlowsIsRefused`, `TestALogThatGrewSinceAnInterruptedImportIsRefused`, `TestFlowsThatWereRefusedAsTooOldMayComeAgain`. `TestEverySourceHoldsTheWatermarksUntilAllIsIn` asks of a mark only that it precede the flows.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.

## inputs-1: a refused import closed its file's windows

**Found by** a tester, as inputs-1.

**Showed.** A Hubble capture with a lost event was imported with a lease row from before history. It said "Nothing was imported", and the mended import was then late: 1 call of 60 counted.

**Cause.** The refusal came after the flow sources were held, so it ended them. The source that stands for the loss stated the file's last flow as it ended.

**Fix.** Events from before history are tried before any hold is placed, and once more under the lease hold, since history may have moved. No flow source is touched until both have passed.

**Failed attempt.** With the lease hold first, an interrupted import advised retiring flow sources that did not exist yet, which the script of clients-10 showed. The advice now names only those that were spoken for (`TestAdviceNamesOnlySourcesThatTheClusterHas`).

**Cost.** Events from before history that the cluster has are sent three times. If they are of several sources or over 10,000, some copies may be taken before another is refused.

**Test.** `TestAnImportThatIsRefusedTouchesNoSource` in `test/e2e`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## inputs-2: an expired lease row left an import's hold for good

**Found by** a tester, as inputs-2.

**Showed.** A table's oldest row was a lease that the cluster had, and a later one had ended before history. The import failed midway on each run, and its hold stopped the cluster's finality.

**Cause.** Only the oldest event was tried first, and a copy of a lease in force is taken at any age.

**Fix.** Every event from before history is tried, as in [inputs-1](imports.md#inputs-1-a-refused-import-closed-its-files-windows). If an earlier attempt at the same files has left a hold, the error says so and gives the commands that retire it.

**Cost.** As in inputs-1.

**Test.** `TestAnImportThatIsRefusedTouchesNoSource` in `test/e2e`.

## inputs-3: a refused import ended the hold of an interrupted one

**Found by** a tester, as inputs-3.

**Showed.** An interrupted import was run again with a lease file that had a row from before history. Its windows became final with a part of the flows. On 57407c6 the script's one run passed, with the cause still in the code.

**Cause.** The refusal sent `last` for flow sources that an earlier run had begun.

**Fix.** As in [inputs-1](imports.md#inputs-1-a-refused-import-closed-its-files-windows): a refusal sends nothing under a flow source, and ends the lease hold only if this run placed it.

**Cost.** None.

**Test.** `TestAnImportThatIsRefusedTouchesNoSource` in `test/e2e`.

## inputs-4: a refused batch left its windows final and unmarked

**Found by** a tester, as inputs-4.

**Showed.** One row of 60,000 was older than history, so its batch was refused. `callers` gave an all-clear for that time.

**Cause.** A missing `seq` is noticed only if its source has a later one.

**Fix.** Each refused batch with flows inside history gets a source of its own, which reports them as lost over their span before the holds end. Sending the batch without its old flows was rejected: its contents would change as history moves, and a second import would be a conflict.

**Cost.** One source and two requests for each such batch. Its good flows are still not counted.

**Test.** `TestWhatAnImportLacksIsMarkedOnItsWindowsAlone` in `test/e2e`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). Only the flows from before all history are refused, and the others count.

## inputs-6: a later import was an earlier one's rival

**Found by** a tester, as inputs-6.

**Showed.** One import had an `until_released` lease, and the next gave the address to a new tenant. Its 60 calls were unattributed.

**Cause.** Events went under `import` only if the files had a source or `until_released`, and otherwise under the import's own name.

**Fix.** Events always go under their source, which is `import` by default. The import's own source only holds the watermarks. Its name now depends on every field of the events, so imports that differ in a prefix or a backend share no hold. A hold under the name that 0.4.0 gave is taken up.

**Cost.** A file that 0.4.0 imported adds a copy of each event if it is imported again.

**Test.** `TestALaterImportTakesOverALeaseThatIsUntilReleased` in `test/e2e`, and `TestImportsOfDifferentRangesShareNoHold` in `internal/tools/importer`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## inputs-7: a lease that the next file renewed was ended by the first file's end

**Found by** a tester, as inputs-7.

**Showed.** Two hours' terms of one workload were imported in turn. The second hour's calls went to the covering range.

**Cause.** A term's end is sent as a release, and a release empties an acquire of its workload at the same instant.

**Fix.** The import reads the history of each address in its lease tables. Where the workload is released at a row's start, it acquires again 1 ns later, and a stand-in workload of the same service holds that nanosecond. A release inside a row's term may be a term's end or a true release, so such a row is refused while that time is not settled.

In the other order, the import leaves out a row's end if the cluster has a later acquire of that workload by then, as it does within one import. A holder's `from` can't show that, since a row's own acquire may have counted late, so holders now have `acquired`.

**Rejected.** Sending each end 1 ns early changes the events of files that 0.4.0 imported, so a second import would be too late. Moving the acquire alone misses the flows at the very instant, which are common where times are whole seconds.

**Cost.** The table's events are held in memory. If the cluster has had another import of leases, each address takes one question: a table of 350,000 took 104 s and 790 MB on a busy machine, against 17 s and 400 MB before. It needs a token that may read; with another, the import says that it could not check. A range is asked about by its first address, whose own lease may hide it.

**Test.** `TestALaterImportRenewsATerm`, `TestATermThatIsImportedAfterItsRenewalEndsNothing` and `TestALaterImportRenewsTheTermOfARange` in `test/e2e`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug.

## inputs-8: one row's end settled the next file's hour

**Found by** a tester, as inputs-8.

**Showed.** A row of the first hour ended in the second. The second hour's leases were too late, and the previous tenant got 57 calls.

**Cause.** The import's last request stated the newest event as `now`, with the releases that were made from ends.

**Fix.** Those are left out of `now`.

**Cost.** Tables imported without flows settle only up to their newest start.

**Test.** `TestTheEndOfARowSettlesNothing` in `test/e2e`.

## inputs-11: an import over a 1 Mbit/s link failed

**Found by** a tester, as inputs-11.

**Showed.** After 15 MB were sent, under a quarter of 8.5 MB was in. It exited 1 and left its hold.

**Cause.** Twelve batches shared the link, so all timed out, and their abandoned copies filled it. A node also ended a stream whose batch took 15 s.

**Fix.** An import starts with one batch in flight, adds one for each that is stored within a second, and halves the number after a retry. A node allows 15 s for each 16 KiB. Timeouts allow for a slow link, as for inputs-32.

**Failed attempt.** The last two alone got 24% in.

**Cost.** An import stays at one batch at a time on a cluster that takes over a second for each.

**Test.** `TestAnImportSendsOneBatchAtATimeUntilTheyAreQuick` in `importer`, and `TestABatchHasTimeForAsLongAsItKeepsArriving` in `stream`.

## inputs-12: a CSV file that was cut in its last row was imported

**Found by** a tester, as inputs-12.

**Showed.** `checkout` was cut to `check`, which got 60 calls.

**Cause.** Rows may be short, and a file need not end with a line break.

**Fix.** A last row that is short and has no line end is refused. So is one whose last value is only the start of another in its column, within the file's last block. Any other gets a note.

Left, with a script: a cut inside a last value that no nearby row has whole. Such a file is byte for byte a whole one, since RFC 4180 lets the last row go without a line end. Refusing every such row was tried, and failed ten other tests, whose whole files end so. It would also miss a cut at a line end.

**Cost.** A whole file with such a last row needs a line break.

**Test.** `TestARowThatWasCutShortIsRefused` and `TestALastValueThatOnlyBeginsAnEarlierOneIsRefused` in `internal/tools/records`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug, and Go tests have replaced its script.

## inputs-13: a flow's nested start was ignored

**Found by** a tester, as inputs-13.

**Showed.** Suricata's `timestamp` is later than its `flow.start`, and a call went to the next tenant.

**Cause.** Members that are objects were passed over.

**Fix.** A start inside `flow`, `netflow`, `conn`, `connection` or `event` is read as the row's, flattened or not, so one that differs from its time is refused. Other members, such as `process`, may have a start that is not the call's.

**Cost.** Such files need their `timestamp` taken out.

**Test.** `TestAFlowsStartIsFoundInsideAMember` in `internal/tools/records`.

## inputs-14: a route's end was ignored

**Found by** a tester, as inputs-14.

**Showed.** Calls followed a route for the hour after its end.

**Cause.** An end was read only for an acquire.

**Fix.** An end is refused on a route, `unready` and `ready`. Making it a removal was rejected, since that would cancel a later file's route at the same instant. A route in JSON with unknown fields and no `backend` was read as a removal, and is refused too.

**Cost.** Such a table needs a row for the removal.

**Test.** `TestOnlyALeaseHasAnEnd` in `internal/tools/records`.

## inputs-15: a planned end hid an earlier release

**Found by** a tester, as inputs-15.

**Showed.** With `until` and an earlier `released_at`, a workload kept 30 calls from after its release.

**Cause.** The end was chosen by the rank of its name.

**Fix.** Every end is read, and the earliest counts.

**Cost.** A second end that is no time is refused.

**Test.** `TestTheEarliestEndOfARowCounts` in `internal/tools/records`.

## inputs-16: a release was dated at its lease's start

**Found by** a tester, as inputs-16.

**Showed.** A release with `started_at` and `released_at` made an empty lease.

**Cause.** A start stood in for the time of any row.

**Fix.** A release with no `time` is dated by its end, and is refused if it has only a planned one. A `time` that differs from `released_at` is refused.

**Cost.** None.

**Test.** `TestAReleaseIsDatedByItsEnd` in `internal/tools/records`.

## inputs-17: a renewal that kept its start was cut off at the first expiry

**Found by** a tester, as inputs-17.

**Showed.** Two dumps had one lease with two expiries, and 30 of 60 calls were unattributed.

**Cause.** Only a later start counted as a renewal, and two spellings of an address were two leases.

**Fix.** Two ends for one start may be a renewal or an early release, so they are refused, unless the earlier has a name such as `released_at`. Addresses are compared in one spelling.

**Cost.** Such dumps need the outdated row taken out.

**Test.** `TestALeaseWithTwoEndsIsRefused` in `internal/tools/records`. It replaces the case `0-20 0-10` of `TestTheEndOfARenewedTermIsNoRelease`, which expected the earlier end to win.

**Since 0.5.0** [an acquire carries its own end](../import-feeds.md#terms). The fix and the tests above describe the code before that.

## inputs-18: imported request bodies lost their `lost` and `blind`

**Found by** a tester, as inputs-18.

**Showed.** Their windows were final with no notice.

**Cause.** Both were among the statements that an import ignores.

**Fix.** They are reported as Hubble's lost events are. A file that has them and no flows is refused.

**Cost.** The notice is on all of the file's windows.

**Test.** `TestWhatAnImportLacksIsMarkedOnItsWindowsAlone` in `test/e2e`.

## inputs-25: Hubble's lost events marked all history back to the oldest lease row

**Found by** a tester, as inputs-25.

**Showed.** An hour that was final four hours before the capture got `flows_lost`.

**Cause.** A notice runs from its source's previous statement, which was the import's hold.

**Fix.** The source that reports a loss states the file's first flow before it does.

**Cost.** One more request.

**Test.** `TestWhatAnImportLacksIsMarkedOnItsWindowsAlone` in `test/e2e`.

## inputs-30: a log of the Go client's lease requests was refused

**Found by** a tester, as inputs-30.

**Showed.** A heartbeat with `cluster_id` was "neither a flow nor a lease event".

**Cause.** The reader did not know `cluster_id`, `listed`, `relist` and `ask_vacant`.

**Fix.** They are known as statements of a request.

**Cost.** None.

**Test.** `TestRequestBodiesAreReadWithAllTheirStatements` in `internal/tools/records`.

## kube-18: a handshake whose answer was lost counted as good calls

**Found by** a tester, as kube-18.

**Showed.** A SYN that was repeated for 31 s gave three good flows, if the server's node reported its SYN-ACKs.

**Cause.** A SYN-ACK counted as proof that the connection was open.

**Fix.** A SYN-ACK has a sign of its own, as has a dropped one. Neither outweighs repeats of the SYN. A reset after an answer still ends a good call.

**Cost.** A capture that has this case now gives other flows, and so another file id. It must not be imported again into a cluster that has it from an earlier release.

**Test.** Cases in `TestAFailedAttemptCountsOnce` in `internal/tools/records`, which fails without the fix.

## kube-19: another call from its port swallowed a call to a Service

**Found by** a tester, as kube-19.

**Showed.** A dropped call to `pay` vanished because its source port was used for `db` 12 s later.

**Cause.** Any call from that port within a window or two was taken for the other side of the translation.

**Fix.** Two views are joined only if they can be of the same packets: they begin together, or both are of a connection that was already open. A call that was only ever dropped at the Service is joined to none.

**Cost.** A capture that has this case now gives other flows, and so another file id. It must not be imported again into a cluster that has it from an earlier release.

**Test.** `TestAnotherCallFromItsPortDoesNotSwallowACallToAService` in `internal/tools/records`, which fails without the fix.

## kube-20: a call through a node port counted twice

**Found by** a tester, as kube-20.

**Showed.** `web -> node:n1` and `node:n1 -> cart`, in place of `web -> cart`.

**Cause.** That of [files-1](imports.md#files-1-a-masqueraded-call-drew-its-node-as-a-second-caller).

**Fix.** `node_nat.go` joins the views on both sides of a node by the caller's port and the moment, for masquerading, node ports and both in turn.

**Cost.** A capture that has this case now gives other flows, and so another file id. It must not be imported again into a cluster that has it from an earlier release. If the node changes the caller's port too, nothing in the events ties the two views, and the node still shows as a second caller. The manual says so.

**Test.** `TestACallThatANodePassesOnCountsOnceFromItsCaller` in `internal/tools/records`, which fails without the fix.

## kube-21: a pod whose name was cut took another Deployment's name

**Found by** a tester, as kube-21.

**Showed.** The calls of `…-write` were final as those of `…-read`.

**Cause.** Pods that shared their first 58 bytes were taken for siblings.

**Fix.** If a name may have been cut before its hash, only pods with the same labels are siblings, and the cut text is never a service's name. The first attempt still trusted a name that was cut just after a `-`, which reads as a DaemonSet's; the tester's script showed that.

**Cost.** Such a pod with no sibling is named by its `app` label, or by its own name.

**Test.** Cases in `TestAddressesAreNamedAlikeWhicheverNodeReports` in `internal/tools/records`, which fails without the fix. One older case there expected two pods with no labels to be siblings, which is the bug; they now have labels.

## kube-22: a busy caller's calls to a Service with no backend vanished

**Found by** a tester, as kube-22.

**Showed.** 30 failed calls to `pay` were hidden by two connections a second to an outside database.

**Cause.** Any connection that began within a second, to any address, was taken to be the socket's call.

**Fix.** A connection to an address that is no pod or node can only have been reported by the caller's own node, so it must follow the socket event at once. Where the only candidate is not known to be a backend, the call is neither failed nor dismissed: it is counted in a note, and the file's windows get `flows_lost`.

**Cost.** A capture that has this case now gives other flows, and so another file id. It must not be imported again into a cluster that has it from an earlier release. A capture in which Cilium's rate limit hid a socket event may get that notice though it lacks nothing.

**Test.** `TestOtherConnectionsDoNotHideACallWithNoBackend` in `internal/tools/records`, which fails without the fix.

**Later.** [Cilium never sends this event for a refused call](../capture-coverage.md). The calls are still counted at the Service, but not as failed: `TestCallsThatOnlySocketEventsShowAreCountedAndNotFailed`.

## old-16: separate files count a connection or a batch twice, and a filtered capture makes good calls failed

**Found by** a reading of the manual, as old-16.

**Showed.** One connection in two nodes' captures was two flows. So was a request body in two files. After `hubble observe --to-service`, each call was failed.

**Cause.** Each file was summed up alone. A call to a Service counts as refused when nothing follows it, and the filter removes what follows.

**Fix.** Captures whose windows overlap are merged before their flows are made. A batch name in two files is refused, since leaving it out of one would make that file's ID depend on its company. A capture with no event about any backend can't show a good call, so its calls are unsure, with `flows_lost`; if it has nothing else it is refused.

Left: captures of one time that are given to separate commands, against the manual.

**Cost.** All captures' connections are in memory at once. A capture's ID depends on those that it shares connections with (bounds-1).

**Test.** `TestCapturesOfOneTimeAreReadAsOne`, `TestABatchInTwoFilesIsRefused`. The case "no backend" of `TestACallToAServiceCountsOnce` gained other traffic: without any, it is what a filter leaves.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.

## ops-5: a file that 0.4.0 imported and read wrongly counted twice

**Found by** a tester, as ops-5.

**Showed.** 200 flows for 100, in a final window, when an `S0` row had the protocol `6`.

**Cause.** A file is known by its flows. Read rightly it has another ID, and 0.4.0 left no mark.

**Fix.** `GET /v1/imports` gives the times that each source has stored. A file that shares open time with one that has no mark is refused, since it may be that one. This serves every change of reading, and a log that has grown across the upgrade.

Not taken: working out the old ID too, which would keep every old misreading in the code.

**Cost.** Until those windows are final, a file of other calls of that time needs `--distinct`. An import's entry in `GET /v1/sources` has a field more.

**Test.** `TestAFileThatSharesTimeWithOneOfAnEarlierReleaseIsRefused`, `TestAListingHasTheTimesOfAnImportsFlows`. The tester's script takes any refusal for a broken run.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## reruns-1: another import of the same lease table ends an interrupted import's hold (lost data)

**Found by** a tester, as reruns-1.

**Showed.** **Promise:** importing.md, "An import that fails midway or is interrupted keeps its hold, without limit". Takes a Ctrl-C. **Steps:** interrupt `import leases.csv a.csv` among its events. Finish `import leases.csv b.csv`. Let the probe and scheduler go on. Run the first again. **Got:** windows are final without a.csv, with no warning. The rerun exits 0 with all 300 flows `LATE`. 2 of 2. The control gives the second import another table. **7dcf193 and 0.4.0:** pass. A regression. journal/excerpts-7 names this cost for a paused import; the manual and Known issues don't.

**Cause.** `surveyEvents` (leases.go) takes every `-hold-` source of these events into `leftHolds`, whatever its files.

**Fix.** Each file has a hold of its own while the events go. Its name has the number of the file's flows and a digest of them. An import ends an earlier hold only if one of its files begins with exactly those flows, so it has sent them all.

Not taken: a fingerprint of the first flow, since two logs with whole seconds can begin alike.

**Cost.** One more source, and one more pass, for each file of an import with lease events. If a file was changed otherwise than by growing, its first hold stays until it is retired.

**Test.** `TestOnlyAnImportOfItsFlowsEndsAHold`.

## reruns-2: a capture ends the leases of a longer or later one that was imported before (wrong answer)

**Found by** a tester, as reruns-2.

**Showed.** **Promise:** B1; `--hubble-leases` "leases an address from the first to the last event that names it". Plain use: two nodes' captures with no connection in common, one command each, on a live cluster. (The manual advises one command for one stretch of time.) **Got:** 204 of 300 calls to db are final as unattributed if the second lies inside the first; 176 of 200 if it began and ended earlier. Both exit 0 with no note. 2 of 2 each. One command, or the other order, passes. **7dcf193 and 0.4.0:** both have it. The feeds-2 fix covers one order only.

**Cause.** a capture's release (records/set.go:198) has no `Began`, so `findRenewedEnds` never spares it; nor is there a rule for a release inside a term that the cluster has.

**Fix.** A capture's release is left out if the cluster has that workload holding the address past it. The cluster's own end of that lease then ends both.

Left: two such imports that run at the same time, and one whose token can't read leases, which says so.

**Cost.** None: the import had asked about these addresses already.

**Test.** `TestACaptureEndsNoLeaseThatAnotherCarriesOn` in `test/e2e`.

**Since 0.5.0** nothing ends [a lease from a capture](../import-feeds.md#terms) early, and the importer asks nothing, which closes what this left.

## reruns-3: a file still counts twice with a further `--local` range (wrong answer)

**Found by** a tester, as reruns-3.

**Showed.** **Promise:** the changelog, and importing.md, "Local ranges are no part of a fingerprint". Plain use: a forgotten range is added. **Got:** 200 flows of 100, both exit 0, if the new range has the ends of the four sampled flows. 2 of 2. **7dcf193 and 0.4.0:** both have it.

**Cause.** `networkOf` (overlap.go) gives "" before and "east" after, so samples and sketch differ.

**Fix.** A mark also has the fingerprints that its four flows would have in the shared network. A file is refused, short of `--distinct`, if it has one of them with a source port, or all four, and only one of the two files puts such a flow in a network. That covers a range more, a range less, and a forgotten `--network`.

Not taken: asking the sketch about both fingerprints. Hardly any flow would be proved new.

Left: an excerpt that has none of the four flows, and comes with other ranges, passes as new.

**Cost.** A mark's name is 43 characters longer. One more pass over each file where networks are in use.

**Test.** `TestAFileWithALocalRangeMoreOrLessIsRefused`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.

## reruns-4: 0.4.0's unfinished import of a capture with a slow handshake is not finished by the same command (hang)

**Found by** a tester, as reruns-4.

**Showed.** **Promise:** "Run the same command again to finish it". Takes an interruption, an upgrade, and one handshake of 3 s. **Got:** interrupted among the events, the rerun exits 0, and the old lease and flow holds stay. Nothing becomes final until they are retired. 2 of 2. **7dcf193 and 0.4.0:** pass. A regression.

**Cause.** the feeds-18 fix changes the capture's ID, and so the former name that `surveyEvents` looks for. The journal foresees only a refusal.

**Fix.** **Open.** Two were considered and not built. Computing the former ID takes all of 0.4.0's Hubble reader, since NAT and socket events are read otherwise now too. The old lease hold's name can prove that it had these events and one unknown file, but not that the file is this capture, and ending another file's hold would lose its flows as in [reruns-1](imports.md#reruns-1-another-import-of-the-same-lease-table-ends-an-interrupted-imports-hold-lost-data).

Finish imports before upgrading, or retire the sources that `leasemap sources` lists.

**Test.** Its script in `test/known`, which is expected to fail.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug, and Go tests have replaced its script.

## reruns-5: 0.4.0's unfinished import keeps its lease hold if the rerun has one more file (hang)

**Found by** a tester, as reruns-5.

**Showed.** **Promise:** the changelog's "even if it has more files of flows". **Got:** exit 0, and nothing settles. 2 of 2. **7dcf193 and 0.4.0** have it.

**Cause.** the former name is computed from all of the present files.

**Fix.** 0.4.0 made each file known to the cluster before it placed the lease hold. So the former name is also computed from just those files that the cluster knows.

An added file that the cluster knows already is sheets-6.

**Cost.** None.

**Test.** `TestAnEarlierReleasesImportIsFinishedWithMoreFiles`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## senders-8: Zeek's `S0` was a good call unless the protocol was spelled `tcp`

**Found by** a tester, as senders-8.

**Showed.** Rows with no protocol, or with 6, were final as good.

**Cause.** Anything but `tcp` was taken for UDP.

**Fix.** 6 is TCP, and `S0` with no protocol is refused.

**Cost.** Such files need the column.

**Test.** `TestNoReplyIsAFailureByItsProtocol` in `internal/tools/records`, which fails without the fix.

## sheets-1: an interrupted import that is finished with a second node's capture holds finality for ever (hang)

**Found by** a tester, as sheets-1.

**Showed.** `import leases.csv 1.json` was interrupted among its leases. With a second node's capture added, the rerun exited 0, and the first hold stayed for ever. A regression from the fix of reruns-1.

**Cause.** `findHolds` looked only at the joined file, which does not begin with the first capture's flows.

**Fix.** Joined captures have one hold each, and an import ends the hold of any capture that is joined in its files.

Left: joined captures are held as a whole if one has no flows alone, or its file has other flows too. That hold stays if one more capture joins them.

**Cost.** One source and one pass for each joined capture.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Before the fix, its windows were not final after 25 s. After it, they had all 150 flows.

**Test.** `TestAnImportIsFinishedWithAnotherNodesCapture`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). This rerun is now refused, and names the hold. The README lists that among the known issues.

## sheets-2: so does one whose log has two networks and has grown (hang)

**Found by** a tester, as sheets-2.

**Showed.** An import of a log with rows of two networks was interrupted among its leases. The log grew, the rerun exited 0, and the first hold stayed for ever. A regression from the fix of reruns-1.

**Cause.** A hold was named after a prefix of the file's batches. Those are ordered by scope, so new rows of one network came before old rows of the other.

**Fix.** Each scope of a file has its own hold, which holds all of the file's windows. An import with only one network's rows leaves the other's hold.

**Cost.** One source for each scope of a file, if the import has lease events.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Before the fix, a log that grew from 100,000 to 140,000 rows was not final after 25 s. After it, all counted.

**Test.** `TestAnImportIsFinishedThoughALogOfTwoNetworksHasGrown`.

## sheets-3: rotated captures can't be imported oldest first, and the refusal's advice is refused too (other broken promise)

**Found by** a tester, as sheets-3.

**Showed.** Of rotated captures 0, 1 and 2 with one long connection, `import 2` was refused with the advice to give both, and `import 1 2` was refused as a certain repeat. Only the whole chain worked. A regression from the fix of bounds-4.

**Cause.** Capture 1 had gone in as its share of `0 1`, under another ID than it has at the head of `1 2`.

**Fix.** The mark of a rotated capture alone says that its file is that capture's share. A capture that equals such a mark, and comes with a later one, is joined with it but not sent, and the import says so. The later one is still checked against all other marks.

Left: a capture that goes on with a connection is still refused alone while the window is open, since the cluster does not keep connections. The import can't tell whether the earlier one was finished; if not, that one's holds stay. A connection whose direction only an omitted capture shows is left out and counted, as in a capture alone.

**Cost.** One more pass over each new capture that has a later one, and a byte in a mark.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Of four captures, each given with the one before it, the last two were refused before the fix. After it, all 11 flows counted.

**Test.** `TestARotatedCaptureNeedsOnlyTheOneBeforeIt`, `TestACaptureIsNotEnoughIfAnEarlierOneSharesTheNextOnesWindow`. `TestRotatedCapturesThatShareAConnectionCountOnce` now has the last two captures taken, with the same total.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.

## sheets-4: an import that is interrupted during its second look is never checked again, and counts twice (wrong answer)

**Found by** a tester, as sheets-4.

**Showed.** A log was imported while its grown copy, with no source ports, was being checked. The latter was interrupted once its mark was placed, and its rerun counted the first log's flows again. A gap in the fix of excerpts-13.

**Cause.** `checkedFiles` took a standing mark for proof that its file had passed, though the second look comes after the mark.

**Fix.** A file has passed only if its own sources exist. The rerun is refused, and names the mark that still holds. A file that has passed is not doubted because of such a mark.

Not taken: withdrawing the earlier attempt's mark, since that attempt may be alive and about to send.

Left: that mark holds until it is retired, and goes on standing for its file, so the new lines alone are doubted or refused.

**Cost.** An import that stops between its mark and its own sources is checked anew, and may doubt a file that came meanwhile, as in sheets-8.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Before the fix, 1,001,000 flows of 1,000,000 counted. After it, the rerun was refused and the first log's 1,000 stood.

**Test.** `TestAMarkAloneDoesNotShowThatItsFileHasPassed`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.

## sheets-5: two nodes' captures, one at a time, double the connection that one of them ends with (wrong answer)

**Found by** a tester, as sheets-5.

**Showed.** One node's capture ended with a SYN that another node saw 0.3 ms later. Imported one at a time, the call counted twice. A gap in the fix of bounds-4.

**Cause.** `checkMixed` compared a flow with a mark only up to the mark's last instant, though each node dates a connection by its own event.

**Fix.** A capture whose flows' span overlaps a mark's is compared with it by whole windows.

Left: if that SYN is also the first flow of the other capture, the two look like a rotation, and it counts twice.

**Cost.** More captures of several nodes are refused unless they are in one command from the start. Once the first is in, a command with both is refused too, and says to leave out the events in its windows.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Before the fix, 302 flows of 301 counted. After it, the second capture was refused. In one command on a new cluster, they gave 301.

**Test.** `TestACaptureIsRefusedIfAnotherNodesEndsWithItsConnection`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.

## sheets-6: 0.4.0's unfinished import keeps its lease hold if the rerun with one more file is itself interrupted (hang)

**Found by** a tester, as sheets-6.

**Showed.** An import by 0.4.0 was interrupted. After the upgrade, a rerun with one more file was interrupted too. The third run exited 0, and 0.4.0's lease hold stayed for ever. A gap in the fix of reruns-5.

**Cause.** The former name was computed from all the files that the cluster knows, and by then it knew the added one.

**Fix.** If the cluster has another unfinished lease source, the name is also computed with some of those files left out, fewest first. A match proves that this import has all of that one's events and files.

Not taken: reading the name from the flow holds, which does not show that the events are the same.

Left: the search is bounded. By its limit, it covers any choice among about 15 files, or one added file among about 1,000.

**Cost.** Up to about two million parts of names are hashed, while another import with lease events is unfinished. Not timed.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Before the fix, its windows were not final after 25 s. After it, they had all 1,000,000 flows.

**Test.** `TestAnEarlierReleasesImportIsFinishedWithFilesThatTheClusterKnows`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). An earlier release's hold is found by the instant that it holds, with no search.

## sheets-7: the manual's `--network` example is refused for the second network (other broken promise)

**Found by** a tester, as sheets-7.

**Showed.** Two networks' files were imported in turn with `--network`, as in the manual. Each also had calls from its own machines to one database. The second was refused, though no caller was common. A regression from the fix of files-3.

**Cause.** The sketch had one range of callers, which ran from the first network's machines to its pods, and so took in the second's machines.

**Fix.** The sketch keeps three ranges of callers and three of callees, for each address family. When there are more, the nearest two are joined. They always take in every address of the file, so no repeat is proved new.

Not taken: ranges for local and for shared ends. An excerpt with other `--local` ranges would be proved new.

Left: networks whose shared callers are the same or interleaved, and use the same ports to call the same callees, still need one command or `--distinct`.

It also keeps the range of the source ports, which proves a log's row new if its port is outside. A row without a port may have any, and captures don't use it. With that, `TestOtherCallsOfAnImportedFilesTimeCount` and `TestAFileThatRepeatsAnothersFlowsIsRefused` are again as they were before the fix of files-3, which had weakened them. `TestOtherCallsBetweenTheSameAddressesCountInOneCommand` now has its second file's ports among the first's.

**Cost.** A mark's name is longer. No release has placed marks; those of builds before this fix are not read.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Before the fix, the second file was refused. After it, all 1,200 flows counted.

**Test.** `TestTheLogsOfNetworksWhoseMachinesCallOneServerAllCount`. `TestALogWithItsPortsLeftOutIsNotTakenForOtherCalls` guards the ports' range.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.

## sheets-8: the rerun of an interrupted import is refused, with its holds in place and no word of them (hang, small)

**Found by** a tester, as sheets-8.

**Showed.** `import leases.csv a.csv` was interrupted among its leases. Then b.csv, with other calls between the same addresses, from the same range of ports, at that time, was imported. The rerun was refused with "Nothing was imported", and no word of its two holds. A regression from the fix of files-3.

**Cause.** a.csv had no mark yet, so b.csv went in unchecked, and its mark can't prove a.csv new. The refusal came before the import looked for earlier holds.

**Fix.** In part. The refusal now says that the import is unfinished, that `--distinct` finishes it, and which sources hold.

Still open: the same command does not finish it. Nothing that the cluster keeps tells a.csv from a file with some of b.csv's lines, so taking it would be a guess. It passes with b.csv in the command, or with `--distinct`. Placing the mark before the leases would only move the refusal to b.csv, and would refuse a log that has grown since the interruption.

**Cost.** A refused import with lease events makes one more pass over its files.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. The rerun is refused, and its windows are not final after 25 s, both before and after the change.

**Test.** `TestARefusedRerunNamesItsHolds`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.

## sheets-9: imports that start together still count twice if each file is imported by two (wrong answer)

**Found by** a tester, as sheets-9.

**Showed.** Two imports of a log with no source ports and two of it grown started together. Now and then, both files counted. A gap in the fix of excerpts-13.

**Cause.** As sheets-4: the twin's standing mark made the file count as checked.

**Fix.** As sheets-4. A twin that is refused while the other's mark stands says that the import is unfinished.

**Cost.** None.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Before the fix, both files were taken in 8 rounds of 60. After it, in none of 60.

**Test.** `TestAMarkAloneDoesNotShowThatItsFileHasPassed`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## upgrade-8: an import that 0.1.0 or 0.2.0 left unfinished keeps its hold when it is run again

**Found by** a tester, as upgrade-8.

**Showed.** The second run succeeded, and nothing settled.

**Cause.** The lease source is named after the files' IDs. A file without flows had the hash of nothing as its ID, and since 0.3.0 has an empty one.

**Fix.** The import goes on under the former name if the cluster has an unfinished source of that name.

**Cost.** None.

**Test.** `TestAnImportThatAnEarlyReleaseLeftIsFinished`, with the name that 0.2.0's program gave.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## views-1: a node's own call went to a pod that used the same port number

**Found by** a tester, as views-1.

**Showed.** 43 of 1,200 kubelet probes were final as calls of `cart`. It came with the fix of [kube-20](imports.md#kube-20-a-call-through-a-node-port-counted-twice).

**Cause.** Any call from a node was joined to any call to a Service or node from that port number within a second.

**Fix.** The node must have reported the first call, or be its callee, and the first must have no backend of its own in the file.

**Cost.** A node port whose two sides no one node reported shows as two calls.

**Test.** The case "another node's own call" of `TestACallThatANodePassesOnCountsOnceFromItsCaller`, which fails without the fix.

## views-6: `S0` was still good if its protocol was `6.0`

**Found by** a tester, as views-6.

**Showed.** [senders-8](imports.md#senders-8-zeeks-s0-was-a-good-call-unless-the-protocol-was-spelled-tcp) remained for other spellings.

**Cause.** An unknown protocol was taken for UDP.

**Fix.** It is refused.

**Cost.** None.

**Test.** A case of `TestNoReplyIsAFailureByItsProtocol`, which fails without the fix.

## views-9: a Hubble capture of nodes on one port took quadratic time

**Found by** a tester, as views-9.

**Showed.** 300 nodes of a WireGuard mesh took 45 s, in place of 0.3 s. It came with the fix of [kube-20](imports.md#kube-20-a-call-through-a-node-port-counted-twice).

**Cause.** Every two calls of one port were compared.

**Fix.** Calls from nodes are compared only with calls from others.

**Cost.** Many pods and many nodes that all call from one port are still compared in pairs.

**Test.** `TestAMeshOfNodesOnOnePortIsReadQuickly` in `internal/tools/records`, which fails without the fix.

## vouch-6: a lease file with an old, ended row could not be imported again

**Found by** a tester, as vouch-6, in checking the fix of backup-2.

**Showed.** A lease file with an ended row from before all history is refused with `expired`, so after a restore its lasting leases are unattributed until it is edited.

**Cause,** from the tester's reading. `tryOldEvents` sends the old rows, and their refusal stops the import.

**Fix.** After that refusal the import asks who has held each such address since history began (`past.go`). It leaves out the old events
of leases that had ended by then, and the old acquire of a lease that the cluster has as over, and says how many.

**Rejected.** Skipping them unasked. If the cluster had a row's start and lacked its end, the previous tenant would hold on in silence.
That file is still refused, and so is one whose address is contested as history begins.

**Cost.** One question for each address with an old event, only after a refusal. It takes a token that can read.

**What stays.** An old route that has been replaced still refuses the file, and so does an old row that only holds by a renewal.

**Test.** `TestRowsFromBeforeAllHistoryAreLeftOutIfTheyWouldChangeNothing` in `internal/tools/importer`.
