# Bugs in leases and control

## admin-9: a retired static source's leases held for ever

**Found by** a tester, as admin-9.

**Showed.** A call from a listed address, after the source was stopped and retired, was final as the old service.

**Cause.** Retiring released only the leases that are until released. A line's is not, so that another source may take its address, and nor is a load balancer's.

**Fix.** The agents send `release_on_retire`, and retiring such a source releases all leases that only it has sent. Doing so for every source was rejected: an import's leases, and those sent by hand, are meant to outlast their source.

**Cost.** A field in the request, the log entry and the source's state. A source that last ran as release 0.4.0 keeps such leases when retired, so run it once with this release first.

**Test.** `TestRetiringReleasesPlainLeasesOnlyIfTheSourceAskedForThat` in `internal/leases/control`, and `TestOnlyAMapThatKnowsTheFieldIsAskedToReleaseOnRetiring` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## backup-2: a source that had ended at the backup listed in vain

**Found by** a tester, as backup-2.

**Showed.** A sender sent `last`, the backup was taken, and it came back and released a lease. After the restore its listing left the lease out, and the previous tenant became final.

**Cause.** Only sources at work were made stale, and a listing counts only for a stale one.

**Fix.** A restore marks each stopped source as `Unlisted`. Its next request makes it stale, so it gets `must_list` and its listing ends what it leaves out. It may instead end again with `last`: a job that never lists would otherwise hold settling for ever.

**Then.** A lease from an import still held if a live source's tenant came and went at its address in the time that the restore lost, and so did a route. No rule can end just that lease: the restored cluster gets the same backup and the same requests whether or not the tenant existed. A warning was tried first, and left the wrong owner final.

**Second fix.** Each lease and route that no awaited source's listing decides gets a rival from the backup's `settled_before` on (`lease/unvouched.go`), so it gives no owner or backend. Sending it again ends the rival. A backup with only imports is spared until a source comes over from the old cluster, since a lost import is run again.

**Rejected.** Releasing such a lease: the same file could not revive it, and a range would get its flows. Withdrawing such a route: another source's that disagreed with it would hold alone.

**Cost.** Settling waits for a returned source until it lists or ends. After a restore, lease files must be imported again and routes sent by hand must be sent again, and what settles before that is unattributed or unresolved. Answers with an unattributed end warn until then.

**Test.** `TestSourceThatHadStoppedAtTheBackupListsWhenItIsBack` and those of `unvouched_test.go` in `internal/leases/control`, and `TestAnswersWarnOfLeasesThatNobodyHasSentSinceARestore` in `internal/query`.

## backup-4: the oldest hour kept its counts and lost its notices

**Found by** a tester, as backup-4.

**Showed.** A final window that named a previous tenant lost its `lease_too_late` as retention neared it.

**Cause.** Notices were dropped to the window, and counts by whole hours.

**Fix.** Notices and watched time go by whole hours too. Entries of 0.4.0 replay as they did.

**Cost.** Up to an hour more of notices.

**Test.** `TestSkewedClockMarksItsWindowsUntilTheyExpire` in `internal/leases/control`. It expected the bug, and now fails without the fix.

## backup-6: a restore removed another source's routes for good

**Found by** a tester, as backup-6.

**Showed.** The scheduler leased a gateway, and a deploy step sent its route. The scheduler's listing removed the route, and sending it again revived nothing.

**Cause.** Routes named no source, so a listing guessed that they were of whoever leased the middlebox. It ended them with a removal, which outranks a repeat.

**Fix.** The table keeps each source's copy of a route event (`standing.go`). A listing withdraws that source's copies and no others. Routes that 0.4.0 stored name no source, so the guess remains for them alone. They too are now withdrawn and not removed, so a source that sends one again revives it, from `settled_before` on.

A restore no longer guesses that such a route holds, nor withdraws one that disagrees with a promised route: it is unresolved until it is sent again, as in [backup-2](leases.md#backup-2-a-source-that-had-ended-at-the-backup-listed-in-vain).

**The rest** went with [claims](../claims.md#three-guesses-that-went-with-it): no listing ends such a route unless its source claims the same one.

**Cost.** A copy for each source that sends a route. 0.4.0's entries replay as before: `Table.Replaying` keeps their routes without a source.

**Test.** `TestListingEndsItsOwnRoutesWhoeverLeasesTheGateway` in `internal/leases/control`, and `TestRouteOfAnEarlierReleaseBelongsToWhoeverRepeatsIt` and `TestListingDoesNotEndTheRouteOfAnEarlierReleaseThatOverrodeItsOwn` in `internal/leases/lease`.

## backup-7: a service stayed unready after a listing

**Found by** a tester, as backup-7.

**Showed.** A service was unready at the backup and recovered. After the restore and the listing, answers still warned of `no_ready_workloads`.

**Cause.** A listing ended leases and routes, but no word on readiness.

**Fix.** A source's last statement about a service ends unless its listing repeats it. The source then counts as never having spoken, so its leases still keep another source from calling the service unready.

**Cost.** A sender that lists no readiness loses its `unready` until the next change. So does an agent for a service that has no workloads left, since it has forgotten that service.

**Test.** `TestListingEndsTheOutagesThatItLeavesOut` in `internal/leases/control`.

## backup-15: declaring and then retiring a source marked all its history

**Found by** a tester, as backup-15.

**Showed.** An ended lease source was declared, and then retired. Four days of windows got `lease_too_late`.

**Cause.** Declaring clears the progress, and retiring released the leases at that progress of 0.

**Fix.** A lease source keeps the progress that it last had, and is retired at that while it has none.

**Cost.** None.

**Test.** `TestADeclaredSourceIsRetiredAtTheProgressThatItHad` in `internal/leases/control`.

## backup-16: a route that its source left out stayed in force

**Found by** a tester, as backup-16.

**Showed.** An import leased a gateway, and a live source routed it. The source removed the route after the backup, and after the restore the former backend was a final callee.

**Cause.** The guess of backup-6, wrong the other way.

**Fix.** As there. The route ends at its source's progress in the backup.

**Cost.** None. A route that 0.4.0 stored is still subject to the guess until its source has sent it again.

**Test.** `TestListingEndsItsOwnRoutesWhoeverLeasesTheGateway` in `internal/leases/control`.

**The original script is wrong,** as a second tester confirmed. It needs an ended source's gateway lease to hold, which backup-2 forbids, and the cluster can't tell the two apart. It gets `(unattributed)`, not the former backend. The corrected copy is sound.

**Since 0.5.0** [a listing ends no route that lacks a source](../claims.md#three-guesses-that-went-with-it), unless it claims the same one.

## chores-1: after the upgrade, a route that went back to a former backend never held

**Found by** a tester, as chores-1.

**Showed.** Under 0.4.0 a port led to `blue` and then to `green`. After the upgrade a promised route to `blue` left it unresolved, with no notice.

**Cause.** The table took any source's first promise that equalled an earlier route with no source for an upgraded agent's restatement, and kept the route that had overridden it.

**Fix.** The agent marks the routes that it says again as `restated`, and only those keep an override. Telling them by the request's `instance` was rejected: a new agent that takes over from a program has one too.

**Cost.** A route event has one more optional field.

**Test.** `TestRouteMayGoBackToABackendThatAnEarlierReleaseStored` in `internal/leases/lease`, and `TestUpgradeSaysARouteAgainWithNoGap` in `agent/internal/ledger`.

## claims-1: a static line's take-back ends a next tenant that is reported late (regression)

**Found by** a tester, as claims-1.

**Showed.** B2, B1. Takes a line for an address that a scheduler also hands out, and a late acquire. job leaves; cart's acquire (not until released), dated 0.2 s before job's release, comes 8 s late. Expected `web -> cart`; got `web -> db`, no notice, and it stays so.

**Cause.** The line acquired at the vacancy's start, which was after cart's acquire and ended it for good.

**Fix.** The map marks a vacancy as `unsure` while a source that has leased the address, and not until released, has yet to state progress up to it. The line waits, and asks again in each round. The Kubernetes source waits too, but only until its own progress is about to pass the vacancy. The agents' progress is not waited for: they send such a tenant as soon as they see it, and waiting would leave the address to a range for all of `--delay`. An acquire that ends nothing would be exact, but needs a new rule in every part that resolves owners.

**Cost.** The address is a range's in provisional windows while the line waits. If that scheduler is the slowest source, its progress may settle a window in the same step, and the time from the vacancy to that window's end stays a range's. A late tenant is still ended if it comes from a source that has not leased the address of late, states no progress, or sends `release_on_retire`.

**Test.** `TestLineWaitsUntilAVacancyIsSure` in `agent/internal/ledger`, and `TestVacancyIsUnsureUntilItsSchedulerHasVouchedForIt` in `internal/leases/control`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.

## claims-2: a take-back ties with the next pod, which then has no address while it runs (regression)

**Found by** a tester, as claims-2.

**Showed.** B2, K2. Pod a exits in second s at a line's address; b starts in s+1 and its status is 8 s late. Both the line and b acquire at s+1. Expected `web -> default/cart`; got unattributed with `conflicting_leases`. Control: b starts 3 s later.

**Cause.** A static source ignored contested addresses, so it never gave way.

**Fix.** It gives way if its last acquire was a take-back, but still not if that was the renewal at its start. It asks again in the round after a take-back. If two sources give way to each other, the next to ask has the address.

**Cost.** If the static source is restarted during the pod's stay, there are two claims, as with any renewal.

**Test.** `TestLineThatHasTakenItsAddressBackGivesWay` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## claims-3: a restart of the Kubernetes source gives a machine's calls to a pod on a dead node

**Found by** a tester, as claims-3.

**Showed.** B1, B9; the changelog's "A dead node, or a pod on one, no longer ends the lease of a machine". The source is stopped, any pod is made, and it starts. Expected unattributed (two claims), as before the restart; got `web -> default/job`, no notice.

**Cause.** After a new list the unreachable pod was admitted again. Its new acquire ended the line's lease, and the address was not vacant.

**Fix.** The map's answer now has `rivals`: the leases that other sources hold at the addresses that were asked about. Once an unreachable holder has one, that is saved, and nothing is acquired for it until its node reports again. A new list leaves such a pod's lease as it is, so the two claims stay.

**Cost.** A field in the answer. If the successor came while the source was not watching, or the source is retired or renamed, the pod's lease is not renewed, and the successor is the owner. A successor that the map has yet to hear of at the new list is still ended.

**Test.** `TestDeadHolderNeverEndsItsSuccessorsLease` in `agent/internal/ledger`, and `TestRivalsAreTheLeasesThatHoldAndThatOnlyOthersHaveSent` in `internal/leases/lease`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.

## claims-4: a dead node gets its address back from its successor when a Service has led there

**Found by** a tester, as claims-4.

**Showed.** B1, and the same changelog line. n1 is Unknown, db takes its address, a Service with no selector leads to db and is deleted. Expected `web -> db`; got `web -> node:n1`, no notice.

**Cause.** The node's tenancy still lasted in the book, so it was acquired again when the Service's ended.

**Fix.** The source asks about an unreachable node's addresses in each round, and ends its tenancy once the map names a rival ([claims-3](leases.md#claims-3-a-restart-of-the-kubernetes-source-gives-a-machines-calls-to-a-pod-on-a-dead-node)).

**Cost.** The address does not go back to that node when its successor leaves, but only when it reports again.

**Test.** `TestDeadHolderNeverEndsItsSuccessorsLease` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## claims-5: retiring one static source ends a range that a running one lists too (regression)

**Found by** a tester, as claims-5.

**Showed.** B1; docs/addresses.md "unless another source has sent them". Plain use: two files have `10.2.0.0/16 office`, and the later source is retired. Expected `office -> web`; got `internet -> web`, no notice.

**Cause.** The later source's acquire had ended the first's, retiring released it, and ranges were not taken back.

**Fix.** A static source that finds its own line leased by another, with the same workload, service and role, sends a copy of that acquire. Retiring either source then spares it, and retiring both ends it. It also asks about ranges, and takes them back. That alone was not enough: a retirement lets the windows settle at once, and the take-back had the instant of its own workload's release, which made it empty. The map now dates such a vacancy a nanosecond later, which mends a shared line for one address too.

**Cost.** `ask_ranges` in the request. The copy takes up to 5 s. If the two lines differ in their service or first address, the running source has the range back only from the settled time, and the time before goes to a wider range.

**Test.** `TestLineSecondsAnotherSourceThatSaysTheSame` and `TestRangeIsTakenBack` in `agent/internal/ledger`, `TestVacancyBeginsAfterAReleaseOfTheAskersOwnWorkload` in `internal/leases/lease`, and `TestLeaseThatTwoAgentsHaveSentEndsWhenBothAreRetired` in `internal/leases/control`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## claims-6: a Kubernetes source that is retired and returns gives a dead node its successor's address

**Found by** a tester, as claims-6.

**Showed.** B1; rare. Expected `web -> db`; got `web -> node:n1`, no notice. It needs the source's progress to have passed db's acquire (with a 3 s margin it showed in 1 of 2 runs; the script now has 12 s).

**Cause.** After a retirement, every tenancy that lasted in the book was acquired again, the dead node's too.

**Fix.** As [claims-4](leases.md#claims-4-a-dead-node-gets-its-address-back-from-its-successor-when-a-service-has-led-there) for a node, and as [claims-3](leases.md#claims-3-a-restart-of-the-kubernetes-source-gives-a-machines-calls-to-a-pod-on-a-dead-node) for a pod on one.

**Cost.** None beyond theirs.

**Test.** `TestDeadHolderNeverEndsItsSuccessorsLease` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## clients-6: an import moved the progress of a live lease source

**Found by** a tester, as clients-6.

**Showed.** An imported row named a source whose progress was inferred, and 10 minutes behind. Its progress jumped, its next event was too late, and the previous tenant was final.

**Cause.** The cluster inferred progress from the times of any events under the source's name.

**Fix.** A lease request may say `events_only`, and then changes neither progress nor state. A source that it creates has ended, with no progress. The import sends all events of named sources so, and its own source ends at the newest of them.

**Cost.** A lease request has one more optional field. The import no longer lists the sources, so it needs no admin token for that.

**Test.** `TestEventsThatAreSentOnASourcesBehalfLeaveItsProgressAlone` in `internal/leases/control`, and `TestEachImportHasALeaseRunOfItsOwnAndSpeaksForNoOtherSource` in `internal/tools/importer`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## clients-10: an import that was given up, and run again, never settled

**Found by** a tester, as clients-10.

**Showed.** An interrupted import's sources were retired as it advised. A later run reported success, and nothing became final.

**Cause.** The rerun states what the first try did, which is no news, so its lease source stayed retired. So did any flow source whose batches were all in.

**Fix.** Each try has a lease `run` of its own, and a new run takes up an import's retired lease source, with its hold. A flow source is awaited again from its first new batch, and an import's `last` ends it even if it is still retired.

**Cost.** None. A retired source of any other name must still get further, so that one which restarts in a loop stays retired.

**Test.** `TestRunningAnImportAgainTakesUpItsRetiredLeaseSource` in `internal/leases/control`, and `TestAnImportThatWasRetiredWithAllItsFlowsInEndsWhenItIsRunAgain` in `internal/ingest/flowlog`.

## core-7: refusals for body memory counted as no outage

**Found by** a tester, as core-7.

**Showed.** Slow uploads filled every node's memory for bodies. A refused batch ended up late, and a refused lease too late, with no warning.

**Cause.** Those refusals came before any log saw the request.

**Fix.** A node reports them to control, once a second. Closing, or all inferred lease progress, then pauses for as long again as they lasted, and answers warn of refused flows.

**Cost.** A new kind of control entry. Any sender that keeps a node's room full holds finality meanwhile.

**Test.** `TestRefusalsForBodyMemoryAreAnOutage` in `internal/leases/control`, and `TestControlHearsOfABodyThatFoundNoRoom` in `internal/serve/httpapi`.

## faults-1: a `last` that stated less than before never ended its source

**Found by** a test: the fault test, with `-faults idle-connections`.

**Showed.** The fault test's `idle-connections` run broke `recovery` twice: its canaries end with their first statement, and nothing settled again. It came with the fix of [join-1](leases.md#join-1-a-delayed-copy-of-a-lease-sources-last-ended-it-again).

**Cause.** Such a `last` can't be told from a delayed one, and was ignored.

**Fix.** A source that has never ended, and names no run, is ended once it has been quiet for a minute after such a `last`. The fault test is unchanged.

**Cost.** If that `last` was a delayed first copy, and the sender's successor is also silent for that whole minute, the source ends early.

**Test.** `TestALastThatStatesLessEndsASourceThatThenStaysQuiet` in `internal/leases/control`, which fails without the fix.

## feeds-23: a fresh listing ended a running pod's lease

**Found by** a tester, as feeds-23.

**Showed.** A pod was reported with its address and then with its start. After the source's directory was lost or put back, its calls were final under a range until the source's restart.

**Cause.** The map had two acquires of the pod from after the stated progress, and the new book repeated only the earlier. The later had ended that one, and was itself released as left out.

**Fix.** A listing spares an acquire that it leaves out if a listed one, for the same workload and owner, would hold at that time without those that are left out.

**Cost.** A release that the lost directory had sent still stands, so the time from it to the restart goes to no pod. If the pod is later reported to have ended before the spared acquire, it keeps the time from that acquire to the restart, since the new book does not know of it.

**Test.** `TestListingSparesARenewalOfWhatItLists` in `internal/leases/control`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.

## fuzz-1: two inputs that the fuzzers found

**Found by** two tests, `FuzzEntry` and `FuzzQuery`.

**Showed.** A control entry that is both a first-version tick and something else panicked. A probe's query with an empty third list did not encode back to itself. No release writes either.

**Cause.** Planning took the tick to have been applied. The list is optional, and so had two forms.

**Fix.** Planning needs logs, and the empty form is refused.

**Cost.** None.

**Test.** The inputs in the corpora of `FuzzEntry` and `FuzzQuery`.

## groups-2: while a drained node's machine was off, a partition got no hold

**Found by** a tester, as groups-2.

**Showed.** A node was drained, and its machine went off. Over 5 minutes later another was cut off for 100 s, and a probe started on its side. 68 of its 102 batches were late.

**Cause.** A leader kept one spell for all nodes. The drained one's never ended, so its 5 minutes were spent.

**Fix.** Each node has its own spell.

**Cost.** Cuts that follow each other each hold for up to `outage-pause`.

**Test.** `TestAMachineThatStaysOffNeitherSpendsNorRenewsTheHold` in `internal/ingest/flowlog`.

## groups-6: draining a machine that died long ago stopped finality again

**Found by** a tester, as groups-6.

**Showed.** Finality stood for another `outage-pause`.

**Cause.** A node that has been given up does not count as cut off, but one that is being drained does, and the change was taken for a new cut.

**Fix.** If its machine could not be reached while it was given up, the cut dates from when it fell silent.

**Cost.** None.

**Test.** `TestAMachineThatStaysOffNeitherSpendsNorRenewsTheHold` in `internal/ingest/flowlog`.

## holds-2: a run's delayed `last` ended its successor

**Found by** a tester, as holds-2.

**Showed.** The source was `ended` while its next run sent, and the previous tenant became final.

**Cause.** Later runs were looked for only if the `last` stated nothing new.

**Fix.** They always are.

**Cost.** See [holds-4](leases.md#holds-4-a-dead-runs-delayed-first-request-made-the-live-runs-last-count-for-nothing), which this makes a little wider.

**Test.** `TestRunsEndInTheOrderInWhichTheyLived` in `internal/leases/control`, which fails without the fix.

## holds-3: an overtaken `last` revived an ended lease source

**Found by** a tester, as holds-3.

**Showed.** Two jobs each sent one request with `last`, out of order, and nothing settled. It came with the fix of [join-2](leases.md#join-2-a-delayed-heartbeat-revived-an-ended-lease-source).

**Cause.** The unknown run counted as a return, and its `last` as overtaken.

**Fix.** Such a request leaves a stopped source as it is.

**Cost.** None.

**Test.** `TestRunsEndInTheOrderInWhichTheyLived` in `internal/leases/control`, which fails without the fix.

## holds-4: a dead run's delayed first request made the live run's `last` count for nothing

**Found by** a tester, as holds-4.

**Showed.** The source stayed active, and settling stood until it was retired or a later run ended. It came with the fix of [join-1](leases.md#join-1-a-delayed-copy-of-a-lease-sources-last-ended-it-again).

**Cause.** Runs were ordered only by when they were first heard.

**Fix.** A `last` also ends a run that was heard later, if every request of that run had a `clock` that was behind, and the `last` is in time, was sent after they came, and states no less than the source has.

**Rejected.** Moving a run to the end whenever it states more. The generated histories refuted it at seed 38: a dead run's delayed heartbeat may state more than its successor has.

**Cost.** Without clocks, or if the dead run is first heard after the `last`, it can't be told from a successor, and is awaited. A successor whose clock is slow was ended too, so since 0.5.0 such a run [must send again](../holds.md#a-last-and-a-slower-successor).

**Test.** `TestARunThatWasOnlyHeardLateDoesNotOutliveOneThatIsAtWork` in `internal/leases/control`.

## holds-6: `LeaseSource.Close` at a replaced cluster left a hold

**Found by** a tester, as holds-6.

**Showed.** The new cluster awaited a listing for ever. Another tester found it as stores-3. It came with the fix of [backup-5](ingest.md#backup-5-an-agent-whose-retry-reached-a-new-cluster-never-listed-its-leases).

**Cause.** A source that must list can't end, and `Close` did not look.

**Fix.** A cluster that has nothing of a source has nothing stale of it, so a `last` ends it there. It must list if it comes back. Where a listing is awaited, `Close` returns an error that says so.

**Rejected.** Only returning the error. The hold stayed.

**Cost.** The source's addresses are unattributed at the new cluster. `MustList` is true after such a `Close`.

**Test.** `TestASourceMayEndAtAClusterThatHasNothingOfIt` in `internal/leases/control`, and `TestCloseFailsWhileTheClusterAwaitsAListing` in `client`.

## holds-9: retiring an imported source marked all its history

**Found by** a tester, as holds-9.

**Showed.** An import sent `until_released` leases under a source's name. Retiring that source put `lease_too_late` on right, final windows.

**Cause.** A source that only `events_only` has made has no progress, so its leases were released at time 0.

**Fix.** It is taken to have reached the end of its newest event's window.

**Cost.** None.

**Test.** `TestRetiringAnImportedSourceLeavesItsHistoryUnmarked` in `internal/leases/control`.

## join-1: a delayed copy of a lease source's `last` ended it again

**Found by** a tester, as join-1.

**Showed.** A `last` waited in a paused node, while its retry succeeded and the source came back. Then it ended the source again, settling passed it, and the previous tenant was final.

**Cause.** Lease requests had no order, so every copy of `last` took effect.

**Fix.** A `last` is ignored if its `complete_before` or `now` is behind what the source has sent. A lease request may also name its `run`, and a run that has ended can't end the source again. The Go client names its runs, and its `Close` repeats its last statement. Flow heartbeats follow the same rules.

**Rejected.** Ordering requests by their `clock`. Each attempt has its own, so a repeat would pass for news.

**Cost.** A lease request has one more optional field.

**Then.** A `last` with no run and no time is the same bytes as its delayed copy, so no rule can take one and ignore the other. But both can be refused, since only the real one has a sender to hear that. So it gets 400 if the source has ended before and is back, unless it has a new event, or a `clock` from after that end. The Go client of 0.4.0 sends one. A sender by hand that ends more than once with a bare `last` must change. A `last` that was never acknowledged may still take effect late, as any such write may.

**Test.** `TestALastThatCannotBeToldFromItsCopyIsRefused`, `TestADelayedLastDoesNotEndALeaseSourceThatIsBack` and `TestProgressWaitsForAllThatASoundLeaseSourceOwesAndThenMoves`, which generates histories with delays, repeats, restarts and retirements, in `internal/leases/control`, and `TestALeaseSourcesLastRepeatsItsStatementAndEndsItsRun` in `client`.

**Checked.** A second tester confirmed that the original script without runs is wrong: it demands 200 for the delayed copy. Its replacement checks the same outcome, but takes any error where it should take only 400.

## join-2: a delayed heartbeat revived an ended lease source

**Found by** a tester, as join-2.

**Showed.** A heartbeat waited in a paused node, while the source sent `last` with no statement. The heartbeat then brought it back, and nothing settled again.

**Cause.** Any statement past the last one counted as a return.

**Fix.** A request of a run that has ended is a repeat, unless it goes past that run's end. Runs that died end with the next that says `last`: the generated histories found, at seed 562, that a heartbeat of one still revived the source. A source is remembered by 16 runs, and a request that goes no further than the forgotten ones is judged by its times (seed 6372). With no run, and after a `last` that stated nothing, a statement must pass the source's newest time, or come with a `clock` that is in time.

**Rejected.** Counting only a statement past the ended progress. That would have kept [clients-12](ingest.md#clients-12-a-source-that-came-back-kept-the-progress-that-ending-had-given-it).

**Cost.** A sender with no run, no clock and no statement in its `last` is awaited again only once it passes its newest time. A delayed heartbeat of such a sender that states more than that still brings it back, since a real return looks the same.

**Then.** The delayed copy of a `relist` with no `run` is the very request of a sender that has come back with no record. Ignoring it would leave previous tenants in force, so it is refused, by the rule of [join-1](leases.md#join-1-a-delayed-copy-of-a-lease-sources-last-ended-it-again). Its `clock` is compared with the sender's own earlier ones, so a slow clock does no harm. The agents send one. `relist` and `cluster_id` are new in this release, so no older program is affected.

**Test.** `TestARelistThatCannotBeToldFromItsCopyIsRefused`, `TestADelayedHeartbeatDoesNotBringBackAnEndedLeaseSource` and `TestProgressWaitsForAllThatASoundLeaseSourceOwesAndThenMoves`, which generates histories with delays, repeats, restarts and retirements, in `internal/leases/control`.

**Checked.** A second tester confirmed that the original script without runs is wrong: it demands 200 for the delayed copy. Its replacement checks the same outcome, but takes any error where it should take only 400.

## join-3: retiring a retired lease source released nothing

**Found by** a tester, as join-3.

**Showed.** A retired source whose progress was stuck sent another `until_released` acquire, and was retired again. The address had two claims for good.

**Cause.** A retired source's events are taken, but `retire` released leases only on a change of state.

**Fix.** Every retirement releases what the source holds. `retired_at` moves again only if something was released.

**Cost.** None.

**Test.** `TestRetiringAgainReleasesWhatARetiredSourceHasSentSince` in `internal/leases/control`.

## kube-6: routes and balancer addresses outlived a lost directory

**Found by** a tester, as kube-6.

**Showed.** A source's `--dir` was lost, and it was retired and started. A route and a load balancer's address that had gone meanwhile still took calls.

**Cause.** Retiring released only `until_released` leases, and the new book knew of nothing to end.

**Fix.** A source that finds the cluster ahead of it asks for a listing (kube-5). That now ends its own routes, also those of a `node:*` front, and nobody else's (backup-6).

**Cost.** As in kube-5.

**Test.** `TestSourceThatLostItsRecordEndsItsOwnRoutesAndLeasesOnly` in `internal/leases/control`.

## kube-7: one cluster's gateway route took the other's calls

**Found by** a tester, as kube-7.

**Showed.** Two clusters ran one gateway. West was rolled to a new backend, and calls that east sent to the old one were final as calls to the new.

**Cause.** The latest route won, from any source.

**Fix.** A route may be `until_released`, as a lease may, and the agents' are. It stands until its own source ends it, and the port has a route only while all that stand agree. A front has the backends of them all. An agent's removal stands too, as "not known", until that gateway has left its fleet: its pods may disagree in a rollout. Making every route stand was rejected, since an old import's route would then cancel a newer one's for good. So was asking every source that leases the gateway to agree, since routes may come from a sender that leases nothing.

**Cost.** No route holds while clusters are on different versions. A route sent by hand no longer overrides an agent's. Retiring an agent ends its routes. A cluster whose gateway has never had a route for a port still does not contradict another's.

**Test.** `TestSourcesThatDisagreeGiveNoRoute` and `TestRoutesOfSeveralSourcesMatchTheModel` in `internal/leases/lease`, and `TestRemovedRouteBarsOtherSourcesOnlyWhileTheGatewayRuns` in `agent/internal/ledger`.

## limits-2: one valid lease request stopped every node for minutes, at each restart too

**Found by** a tester, as limits-2. Reading the rest of `Apply` found its twins.

**Showed.** 50,000 copies of an acquire that differed in `name` stopped the control log for over 5 minutes. 100,000 rival claims on one address stopped it for 74 s.

**Cause.** Work that grew with the square of a request: comparing copies, deciding among the claims that hold, judging late copies, finding a release at a cut, listing a backend's ports, ending stale leases and routes after a restore, and inserting leases, routes or readiness in falling order.

**Fix.** A request's copies of one event get the greatest of their labels before it is proposed, so one is stored. A walk over a batch remembers crowded events and addresses (`copies.go`). Many claims are decided by five witnesses, found in ordered sets (`witnesses.go`). Routes and readiness are sorted once for each request, and a history that has been shifted too often is made again. Every entry stores the records that it did, so those of 0.4.0 replay to the same verdicts and archives.

**Cost.** One more pass over a request, with a map, on the node that takes it.

**Tests.** `TestNoRequestCostsTheSquareOfItsEvents` in `internal/leases/lease`: without the fix, six of its scenes ran for over 60 s, against 1 to 3 s. `TestWitnessesDecideAsAllTheClaimsDo` and `TestAnEarlierReleasesEntryStoresEachSetOfLabelsOnce` check that the results are the same.

## lists-1: an agent's listing ended another source's route

**Found by** a tester, as lists-1.

**Showed.** A route that was sent by hand disagreed with the agent's. After a restore the agent's outdated backend was final.

**Cause.** The listing gave the route a new time, and any later event ends a plain route.

**Fix.** The listing repeats the first event, as in [pods-2](leases.md#pods-2-a-listing-dated-every-route-at-the-last-change-of-any-route).

**Cost.** None. A source that was retired, renamed or lost its directory, or is started at a map that does not know it, makes new events. Those end a plain route, as a new source's do.

**Why the rest stays.** Repeating the plain route whenever a source says its own again, as [lists-6](leases.md#lists-6-an-agents-upgrade-brought-back-a-route-that-had-been-overridden) does once at an upgrade, mended the retired source's case. But the result then depends on the order of arrival and differs from a recomputation, which `TestRoutesOfSeveralSourcesMatchTheModel` showed, and a rename's removal still ends the route. A sound fix changes what ends a plain route, for the table, its pruning and the recomputation alike. Dating the retired source's new event just after its first would spare the other route, but was not tried: it would be too late, and put `lease_too_late` on all history since. A route that is sent with `until_released` is not affected.

**Test.** `TestListingRepeatsEachRoutesOwnEvent`. Each fails without the fix.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.

## lists-2: a restore revived a stuck agent that had been retired

**Found by** a tester, as lists-2.

**Showed.** The agent only greeted, yet it was awaited again at its old progress, and nothing settled.

**Cause.** Its greeting named the former cluster, which declared the source afresh. Its old statement was then news.

**Fix.** As for [lists-4](leases.md#lists-4-after-a-restore-a-delayed-request-revived-or-ended-a-source): it stays retired until it states more than it had, and is then asked to list.

**Cost.** An agent that recovers may list twice.

**Test.** `TestARetiredSourceStaysSoAfterARestoreUntilItStatesMore` in `internal/leases/control`.

## lists-3: a listing spared a lease that a retired or ended source had sent too

**Found by** a tester, as lists-3.

**Showed.** Two sources had sent one acquire. One was retired, or both listed without it, and the previous tenant was final.

**Cause.** Any copy from a source that was not awaited counted as sound.

**Fix.** A copy counts only while its source stands behind it: not if that was retired, has not listed since it stopped before a restore, or has left the lease out. Each source remembers what its last listing left out in vain, until it sends that again. The last case needs no restore, and was found by reading.

**Cost.** A listing holds two hashes for each acquire.

**Test.** `TestALeaseEndsWhenNobodyStandsBehindIt` and `TestASourceStandsBehindALeaseThatItHasListedOrSentSince` in `internal/leases/control`.

## lists-4: after a restore, a delayed request revived or ended a source

**Found by** a tester, as lists-4.

**Showed.** A source with no `run` had ended at the backup. A delayed heartbeat made it stale, so that nothing settled, and a delayed `last` ended its next run.

**Cause.** Any request made such a source stale, which wiped its statements, and none was kept while it was stale.

**Fix.** Its requests are heard as if there had been no restore, on a record that is kept aside. It is stale only while it would be awaited by that record. The listing gets a `restored_at` of its own, or the end of one that was not followed would pass for an empty one. Reading also showed that a source that left without listing lost the routes that 0.4.0 had stored for its gateways; they now stay.

**Cost.** A request with no time at all still asks an ended source to list, since a listing may begin with one. A sender must take `restored_at` from an answer that has `must_list`.

**Test.** `TestDelayedRequestsNeitherReviveNorEndASourceThatHasYetToList` in `internal/leases/control`.

## lists-5: after a restore, an import ended the leases of an earlier import

**Found by** a tester, as lists-5.

**Showed.** A file was imported again, and refused as too old, or imported for a second network. All the leases and routes that it had given before ended. It came with the fix of [backup-2](leases.md#backup-2-a-source-that-had-ended-at-the-backup-listed-in-vain).

**Cause.** The import's source was asked to list, and the importer ended that listing whatever it had sent.

**Fix.** An import's source is named after its events, and never takes one back, so nothing of it is stale. The cluster asks it for no listing, and the importer sends none.

**Rejected.** Putting the network in the source's name. An interrupted import would leave its hold across the upgrade, and an older importer would still end the leases.

**Cost.** A lease source named `import-` and twelve hex digits is taken for an import's.

**Test.** `TestAnImportEndsNothingAfterARestore` in `internal/leases/control`.

## lists-6: an agent's upgrade brought back a route that had been overridden

**Found by** a tester, as lists-6.

**Showed.** Under 0.4.0 a route that was sent by hand overrode the agent's. After the agent's upgrade, the old backend was final.

**Cause.** 0.4.0 stored routes with no source, so an upgraded agent says its own again as promises. That later event ended the override.

**Fix.** If a source's first promise for a port repeats a route that 0.4.0 stored, the lease table repeats the plain route that stands, at the same instant. The two disagree, so the port has no route. Repeating the first event was rejected: 0.4.0's directory lacks its time, and a wrong one marks history late. So was saying nothing, since one cluster's next change would then hold for all.

**Cost.** The override no longer gives a route until one of the two changes. An agent's route that left retention after it was overridden is not recognised, and ends the override.

**Test.** The lease table's `TestUpgradedSourceDoesNotEndTheRouteThatOverrodeItsOwn`, and `TestUpgradeSaysARouteAgainWithNoGap`. Each fails without the fix.

## mark-renamed: an interrupted import's mark holds finality for good

**Found by** a tester's reading.

**Showed.** In a test, the first mark was still open after the import was finished.

**Cause.** A mark samples only batches within history, so its name changes when history moves on between two runs.

**Fix.** An import holds and ends every mark that the cluster has under its files' IDs.

**Cost.** None.

**Test.** `TestAMarkIsEndedThoughHistoryHasMovedOn`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## old-1: a restore did not wait for a source that began after the backup

**Found by** a reading of the journal, as old-1.

**Showed.** An agent that was started after the backup reached the restored cluster 2 s after the known source had listed. Its flows of the outage were final as unattributed.

**Cause.** Settling went ahead as soon as the sources in the backup had listed.

**Fix.** A restored cluster settles nothing in its first 30 s of uptime, nor in the pause of its closing, which lasts as long as the backup is old, up to `outage-pause`. A source that reaches it by then is awaited like any other. No wait covers every such source, since the cluster has no trace of it: one that may come later must be declared, and otherwise its flows are unattributed in windows that carry `restored`.

**Cost.** The first final window after a restore comes up to 30 s later, and raw flows are kept for up to 5 minutes more.

**Why the rest stays.** Until that source speaks, the cluster has had the same backup and requests as if it had never existed, and then it must settle. Holding back only the unattributed flows would not do: every fleet has some, and the source's addresses may have another's former lease. Waiting for an operator's word would cover it, but would stop every restore that follows 0.4.0's manual; a declared source does that for those who want it. When it does come, the windows get `lease_too_late` too.

**Test.** `TestRestoredClusterWaitsForASourceThatBeganAfterTheBackup` and `TestRestoredClusterSettlesNothingWhileItsClosingPauses` in `internal/leases/control`.

**Since 0.5.0** [senders can be announced](../announced-senders.md), and windows then wait for them. One that is neither heard nor announced remains a limit.

## old-13: network names could be used up

**Found by** a reading of the journal, as old-13.

**Showed.** With 65,534 networks long past retention, a new one was refused.

**Cause.** Their ids were never freed, since flow logs kept them.

**Fix.** While over half the ids are taken, the hourly reclaim frees those with no event in memory and no archived lease within retention. No flow is old enough to meet the former name's leases. A flow log now looks up each batch's network, and drops an index if any id in it has changed.

**Cost.** One lookup for each batch that has a network. The snapshot has one more field. A network that 0.4.0 stored is kept for the retention after the upgrade. `whois` may call an address of a new network between tenants where it was never leased.

**Test.** `TestANetworkPastRetentionMakesRoomForAnother` in `internal/leases/lease`, and `TestFlowsOfAFreedNetworkDoNotGoToTheNextWithItsID` in `internal/ingest/join`.

## ops-6: a slow lease source never woke a dormant cluster

**Found by** a tester, as ops-6.

**Showed.** A source that sent `now` once a minute was back for 6 minutes, and nothing settled. By reading, a doubtful `last` was never believed, and a source that had to list or a periodic job kept the cluster writing.

**Cause.** Each accepted request bought 30 s of ticks, whether it needed none or more.

**Fix.** Requests buy nothing. The leader ticks while what the sources have already sent would move settling, given time. Heartbeats of a source that must list are answered from the view. A request to relist is no longer taken for a repeat, which was refused for ever.

**Cost.** The events of jobs and imports get 429 past 16 MiB, and may be too late once settling goes on. Heartbeats of ended and retired sources are still logged, since one may bring its source back: each takes a block of the reserve.

**Test.** `TestASourceThatReportsSeldomWakesADormantCluster`, `TestADoubtfulLastEndsItsSourceInADormantCluster`, `TestJobsDoNotUseUpTheReserve` and `TestOtherSourcesDoNotKeepADormantClusterAwake` in `internal/leases/control`.

## ops-7: a rival lease sender used up the reserve

**Found by** a tester, as ops-7.

**Showed.** Two instances under one name took full disks from 124 to 28 MiB in 135 s. Then nothing could be written, not even a retirement.

**Cause.** Each refused request was first logged whole, and a contest kept ticks and idle steps going.

**Fix.** While room is rationed, a rival's request is logged without its events. Nodes tell the leader which instance they hear, and it stops ticking while both go on. With no ticks, refusals need no entry. Idle steps no longer follow the ticks: they go on only while there is something to settle.

**Cost.** Settling resumes 2 minutes after one instance stops, not 1. A rival that tries less than once a minute keeps the ticks going for part of the time.

**Left.** Two scripts in `test/known` show that such a rival, and the heartbeats of a source that has ended, still use up the reserve. Either request may be the one that must hold settling back, and only its entry can tell. Refusing it unrecorded would let windows settle without that source, which is worse than the hang.

**Test.** `TestRivalsTakeNoRoomAndEitherMayBeTheOneThatStays` in `internal/leases/control`.

**Since 0.5.0** the log [frees any segment](../log-room.md), and the scripts must pass.

## owners-2: a front with several backends was forgotten with age

**Found by** a tester, as owners-2.

**Showed.** Once a front's two routes were older than retention, callers that it rejected were no longer listed, and a repeat of the routes was refused as `expired`.

**Cause.** Two routes at one instant resolve to no backend, and `Reclaim` took that for a removal.

**Fix.** A port is dropped only if nothing stands on it. Another source's copy of a route that is still kept is taken, however old.

**Cost.** A port whose routes disagree keeps its names until one is removed.

**Test.** `TestRoutesThatStandOutliveRetention` in `internal/leases/lease`.

## owners-7: a lease request within the limits got 429 for ever

**Found by** a tester, as owners-7.

**Showed.** A source sent 31 MiB of acquires that another had sent, and that were archived. Every try got 429.

**Cause.** Each event carried all its archived copies, with their workloads and labels. The entry passed the log's limit, and that was called overload.

**Fix.** An entry leaves out the copies' workload, copies that differ only in labels, and the copies of an event that the request repeats. One that is still too large gets 413, so that its sender splits it.

**Cost.** A request of under 32 MiB can get 413, if several sources have sent its events with long labels.

**Tests.** `TestArchivedCopiesAddLittleToAnEntry` in `internal/leases/lease`, where the copies took 21,800 bytes without the fix, and `TestAnEntryThatNoLogTakesIsNotCalledOverload` in `internal/node`.

## owners-8: lowering retention stopped the control log

**Found by** a tester, as owners-8.

**Showed.** A source had said `ready` for one service 200,000 times. After `settings set retention 1d`, no lease request was taken for over 35 s.

**Cause.** For each expired statement, `readinessTable.without` walked the whole run of equal ones.

**Fix.** It finds each source's last run once. The statements that stay are the same.

**Cost.** None.

**Test.** The scene "ready again and again" of `TestNoRequestCostsTheSquareOfItsEvents` in `internal/leases/lease`. It takes 0.3 s, and over 60 s without the fix.

## owners-9: a repeat of an old unready made a healthy service unready

**Found by** a tester, as owners-9.

**Showed.** A first request was sent again after 33 days, and its `unready` held, though a `ready` had followed it.

**Cause.** The `ready` had been forgotten with age, and an `unready` of any age is taken.

**Fix.** A source's last statement before retention leaves a mark, which outranks older ones and says nothing itself. Keeping the `ready` was tried: a source that is long gone then hides the service's outages for ever.

**Cost.** One statement for each service and source, while the service's name is in use.

**Test.** `TestRepeatOfAnOutageThatHasLeftRetentionChangesNothing` in `internal/leases/lease`.

## pods-2: a listing dated every route at the last change of any route

**Found by** a tester, as pods-2.

**Showed.** After a restore, a route that had never changed was missing until another's last change. Another source's route held alone in that time.

**Cause.** The book kept one time for all routes, and dropped their recent history in a listing.

**Fix.** The book keeps each listener's events from the one that holds at the stated progress, and a listing repeats them with their own times. Time that it has forgotten is vetoed. A stale event in the backup would end that veto, so the lease table repeats it after each (`keepVetoes`). A first version of that took time in the square of a port's events, and failed `TestNoRequestCostsTheSquareOfItsEvents`. A retirement and new settings say the same history again.

**Cost.** A route that changed after the backup is unresolved from the backup until that change, unless the change is within `--delay` of the listing.

**Test.** `TestListingRepeatsEachRoutesOwnEvent`, `TestListingVetoesTheRoutesThatItHasForgotten`, and the lease table's `TestListedVetoOutlastsItsSourcesStaleRoutes`. Each fails without the fix.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## record2-1: in a split of two nodes against three, refused time counts as a probe's silence

**Found by** a tester, as record2-1.

**Showed.** At the mend, 340 of 419 batches were late.

**Cause.** A flow log and most shards kept their leaders on the minority's side, so the log took itself for up, while its probes were refused on the other. The roster there is frozen, and showed no absent node.

**Fix.** A leader whose newest tick of control is over 5 s old marks its counts as down.

**Cost.** A stall of control of over 5 s also pauses the flow logs' closing for as long.

**Test.** `TestANewLeaderGoesByWhenANodeWent`.

## record2-2: the hold for probes beyond a partition is forgotten with the logs' leaders

**Found by** a tester, as record2-2.

**Showed.** 38 of 100 batches were late, with no notice.

**Cause.** When a node had gone was only in a leader's memory, so each new leader took it for having just gone.

**Fix.** A new leader goes by the roster's `SilentSince`.

**Cost.** None.

**Test.** `TestANewLeaderGoesByWhenANodeWent`.

## record2-3: while a drained node's machine is off, each new leader stops finality for 5 minutes

**Found by** a tester, as record2-3.

**Showed.** `final_before` was up to 318 s old.

**Cause.** When a node had gone was only in a leader's memory, so each new leader took it for having just gone.

**Fix.** A new leader goes by the roster's `SilentSince`. Status still does not name this hold.

**Cost.** None.

**Test.** `TestANewLeaderGoesByWhenANodeWent`.

## record2-6: while a member is stopped, a restart makes a dead probe hold finality for an hour

**Found by** a tester, as record2-6.

**Showed.** It was not passed over after `silence`.

**Cause.** When a node had gone was only in a leader's memory, so each new leader took it for having just gone.

**Fix.** A new leader goes by the roster's `SilentSince`.

**Cost.** None.

**Test.** `TestANewLeaderGoesByWhenANodeWent`.

## stores-1: one source's listing removed another's routes

**Found by** a tester, as stores-1.

**Showed.** Two agents leased one gateway, each with a route. After a restore, or one lost `--dir`, the second to list ended the first one's route.

**Cause.** `Table.Doubt` took every route of a middlebox that the source had leased for that source's own.

**Fix.** Routes name their source (backup-6).

**Cost.** The guess remains for routes that 0.4.0 stored. An upgraded agent sends its own again.

**Test.** `TestListingsAfterARestoreDoNotUndoEachOther` in `internal/leases/control`.

**Since 0.5.0** [a listing ends no route that lacks a source](../claims.md#three-guesses-that-went-with-it), unless it claims the same one.

## stores-2: a delayed relist revived an ended source

**Found by** two testers, as stores-2 and holds-5.

**Showed.** A request with `relist`, or a former `cluster_id`, waited at a paused node while its run listed and ended. The source was then awaited for ever.

**Cause.** The source was made stale before the request was placed in its run.

**Fix.** A request that goes no further than its run's end begins no listing.

**Cost.** None. A sender that names no run can still be revived in this way.

**Test.** `TestDelayedRelistRevivesNoEndedRun` in `internal/leases/control`.

## stores-5: two listings at once ended a shared lease

**Found by** a tester, as stores-5.

**Showed.** While one source was listing, a second listed and left out a lease that a third held too. The lease ended.

**Cause.** What other sources had sent was marked as sound only by the listing that came first.

**Fix.** Each listing marks the acquires that a source that is not awaited has sent too.

**Cost.** None.

**Test.** `TestSecondListingAtOnceSparesALeaseThatAnotherSourceHolds` in `internal/leases/control`.

## vouch-1: a rival outlived its lease

**Found by** a tester, as vouch-1, in checking the fix of backup-2, which caused it.

**Showed.** A listing ended a workload that an import had promised too, and every later tenant was `two_claims`.

**Cause.** The releases of `releaseStale` lifted no rival.

**Fix.** They lift rivals as any release does.

**Cost.** Each address that a listing releases is read once more.

**Test.** `TestAListingThatEndsALeaseEndsItsRival` in `internal/leases/control`.

## vouch-2: an import's rival contested what a live source had listed

**Found by** a tester, as vouch-2, in checking the fix of backup-2.

**Showed.** After a restore, a listed lease or route that an import had promised earlier does not count until the import is run again (unattributed, with a notice).

**Cause,** from the tester's reading. A rival has its own workload, so it contests a claim that its lease agreed with.

**Fix.** A lease gets no rival if an awaited source gives the address the same owner throughout. Its listing then vouches for that
owner, or ends both leases with one release. A port's rival stands only while no other copy gives the unvouched route.

**Rejected.** Taking the listed route as vouching for the import's. When the source later removed its own, the import's would hold
alone, though the restore may have lost its removal. The rival comes back then.

**What stays.** Answers warn of the import's route until it is sent again. A lease still gets a rival if the awaited source's began after
the backup's `settled_before`.

**Test.** `TestAListingDecidesWhatAnImportHadPromisedEarlier` in `internal/leases/control`.

## vouch-3: a restore trusted some imports and not others

**Found by** a tester, as vouch-3, in checking the fix of backup-2.

**Showed.** 0.4.0's backup of imports alone loses its leases until they are imported again, if the rows name a `source` (unattributed, with a notice). The script needs 0.4.0 in `LEASEMAP_OLD`.

**Cause,** from the tester's reading. 0.4.0's import ends that source with progress, so `isLive` takes it for a job.

**Tried.** Looking for a way to tell the two apart. 0.4.0's import sends a named source's rows with `last` and no `complete_before`. A job
that sends its events with `last` leaves the same state, beside any import. If that job ran in the lost time, trusting the backup would make
a previous tenant final. So the leases stay unattributed, with a notice, until the files are imported again.

**Closed** with [claims](../claims.md#three-guesses-that-went-with-it).

**Test.** `TestRestoredImportsCountOnceTheyAreSentAgainWhoeverComesLater` in `internal/leases/control`.

## vouch-4: a refused lease request had saved its `unready`

**Found by** a tester, as vouch-4.

**Showed.** A lease request that gets 400 because it cannot be ordered has still saved its `unready`.

**Cause**, from reading. `checkOrder` comes after `table.Apply`, whose `Added` leaves out readiness.

**Fix.** A new statement on readiness counts as a new event, which shows that the request is no copy of one that was taken. So only a request whose events are all repeats is refused.

**Cost.** None.

**Test.** `TestALastIsNotRefusedOnceItsNewStatementOnReadinessIsSaved` in `internal/leases/control`.

## vouch-5: a renewed term did not come back after a restore

**Found by** a tester, as vouch-5, in checking the fix of backup-2.

**Showed.** After a restore, a renewed term that was unsettled in the backup does not come back when its files are imported again (unattributed).

**Cause,** from the tester's reading. Rivals hide the stand-in from `findRenewalsOf`, so its acquire is never sent again.

**Fix.** An acquire that is sent again also vouches for the two that an import had sent in its place: the stand-in's at that instant, and
the workload's own a nanosecond later.

**Rejected.** Letting the importer renew wherever it sees `two_claims`. It can't tell a rival from a true tie, which a new acquire would decide.

**What stays.** A renewal that `--hubble-leases` made in the middle of a row has another time than the row, and is not covered.

**Test.** `TestARowThatIsSentAgainVouchesForItsRenewal` in `internal/leases/control`.

## vouch-7: sending a busy address's leases again stopped the control log

**Found by** a tester, as vouch-7, in checking the fix of backup-2, which caused it.

**Showed.** After a restore, importing 5,000 leases of one address again held heartbeats for 93 s.

**Cause.** `Vouch` read, sorted and resolved the whole address for each tenant.

**Fix.** `lifts` reads each address once for a batch.

**Cost.** None.

**Test.** `TestVouchingForManyTenantsReadsTheirAddressOnce` in `internal/leases/control`.

## vouch-8: a second restore left a job's leases unchecked

**Found by** a tester, as vouch-8, in checking the fix of backup-2, which caused it.

**Showed.** After a backup during the run of a job that never lists, its previous tenant was final, and a lease that it sent again did not count.

**Cause.** `noteUnvouched` took the job for awaited, though it is excused when it ends.

**Fix.** An `Unlisted` source does not count as awaited there.

**Cost.** Its leases are unattributed, with a notice, until it sends them again.

**Test.** `TestABackupDuringAJobsRunLeavesItsLeasesUnvouched` in `internal/leases/control`.

## vouch-10: an agent of 0.4.0 could not leave a name twice

**Found by** a tester, as vouch-10.

**Showed.** An agent of 0.4.0 that leaves one source name for the second time is refused for ever, and settling waits (upgrade the agent first).

**Cause**, from reading. Its handover sends `last` with no clock, which the fix of [join-1](leases.md#join-1-a-delayed-copy-of-a-lease-sources-last-ended-it-again) refuses.

**Rejected.** Taking a `last` that names its holder's `instance` would take its delayed copy too, which is join-1.

**Closed** with [claims](../claims.md#three-guesses-that-went-with-it).

**Test.** `TestARequestOfAnEpochThatIsOverChangesNothing` in `internal/leases/control`.

## vouch-11: a clock that was once ahead kept a source from ending

**Found by** a tester, as vouch-11.

**Showed.** A source with no `run` whose clock was once ahead cannot end again with `last` and `clock`, and settling waits.

**Cause**, from reading. `order.readClock` keeps the greatest clock, with no bound.

**Rejected.** Capping the clock by arrival would let in the delayed `last` of a sender whose clock is ahead, which is [join-1](leases.md#join-1-a-delayed-copy-of-a-lease-sources-last-ended-it-again).

**Closed** with [claims](../claims.md#three-guesses-that-went-with-it).

**Test.** `TestASourceWhoseClockWasOnceAheadEndsAgain` in `internal/leases/control`.

## vouch-14: an import kept a lease that its source left out

**Found by** a tester, as vouch-14, in checking the fix of backup-2.

**Showed.** After a restore, a lease file that is imported before a live source lists keeps a lease that the source leaves out (wrong answer).

**Cause,** from the tester's reading. `Table.List` takes any sender's copy as sound. 0.4.0 has it too.

**Fix.** An import stands behind nothing in a listing (`Table.SecondHand`), and is no voucher when a source is doubted. So the listing
ends the lease whether the import came before or after it, as the lost release would have. That holds for rows that name the stale source too,
and for their routes. Only what such rows add is kept, since the listing would otherwise erase an imported log of the lost time.

**Cost.** A request with `events_only` is no part of a listing, unless it has `listed`.

**What stays.** An import's own copy of a route holds once it is imported again, since a listing withdraws only its source's copies.

**Test.** `TestAnImportKeepsNothingThatAListingLeavesOut` and `TestAnImportUnderAStaleSourcesNameKeepsOnlyWhatItAdds` in `internal/leases/control`.

## vouch-15: a returning agent of 0.4.0 lost its routes

**Found by** a tester, as vouch-15, in checking the fix of backup-2.

**Showed.** A 0.4.0 agent that was retired at the backup loses its routes when it returns (unresolved, with no notice). The script needs that agent in `LEASEMAP_AGENT_OLD`.

**Cause.** It lists twice, and dates its routes earlier the second time. The first listing's route had ended the second's, and was itself withdrawn as left out.

**Fix.** A listing spares a route that it leaves out, if that only says again what the listing says of its time. [feeds-23](leases.md#feeds-23-a-fresh-listing-ended-a-running-pods-lease) has the same rule for leases. The first try searched the port's events for each route, which `TestNoRequestCostsTheSquareOfItsEvents` caught.

**Cost.** None.

**Test.** `TestListingSparesARenewalOfTheRouteThatItLists` in `internal/leases/lease`.

## vouch-16: restored imports were trusted beside a source that gave no `cluster_id`

**Found by** a tester, as vouch-16, in checking the fix of backup-2.

**Showed.** After a restore of a backup with only imports, a source that comes over without `cluster_id` leaves the previous tenant final, with no notice (wrong answer).

**Cause,** from the tester's reading. `core.leases` ends `Deferred` only on `Relist`.

**Fix.** The imports' leases get their rivals at the first request that is not an import's, whatever it says.

**Rejected.** Looking for signs of the old cluster, such as `listed` or an event from before the restore. A restarted sender that has only
new events shows none, and its tenant may have come and gone all the same.

**Cost.** It widens [vouch-18](leases.md#vouch-18-any-source-ended-the-trust-in-restored-imports): a source that is new ends the trust too, even without `relist`. Importing the files
again before it starts leaves no gap.

**What stays.** A source that began after the backup and never returns leaves no trace, as in [old-1](leases.md#old-1-a-restore-did-not-wait-for-a-source-that-began-after-the-backup).

**Test.** `TestAnySourceEndsTheTrustInRestoredImports` in `internal/leases/control`.

## vouch-17: a workload that two sources left out stayed the owner

**Found by** a tester, as vouch-17, in checking the fix of backup-2.

**Showed.** After a restore, a workload that two sources leased at different times stays the owner though both leave it out (wrong answer).

**Cause,** from the tester's reading. `releaseStale` spares the later lease for the earlier one's sake, and nothing looks at it again. 0.4.0 has it too.

**Fix.** A lease that is spared for another's sake joins its source's `LeftOut`. Whenever the wait for a source ends, the leases that
others had left out at its addresses are judged again (`Table.EndLeftOut`). A lease is also spared only for as long as its workload has a
sound one: before, one instant of that spared it for good.

**Cost.** A second pass over the source's addresses, if any source has left something out. Such a lease ends at the progress of the
source that lists last, which may be before its own source's.

**Test.** `TestAWorkloadThatEverySourceLeavesOutEnds` in `internal/leases/control`.

## vouch-18: any source ended the trust in restored imports

**Found by** a tester, as vouch-18, in checking the fix of backup-2.

**Showed.** After a restore of a backup with only imports, a new source's `relist` ends their leases, however much later (unattributed, with a notice).

**Cause,** from the tester's reading. `Deferred` never expires, and any first `Relist` counts as coming over.

**Tried.** Comparing `cluster_id` does not do. A sender that has lost its record, or that follows 0.4.0's manual, has none, and sends the
restored cluster the same requests as a new one. Its tenant may have come and gone at an imported address, so sparing the new one leaves a
previous tenant final ([vouch-16](leases.md#vouch-16-restored-imports-were-trusted-beside-a-source-that-gave-no-cluster_id)). A time limit would be a guess too, since a job may run once a month.

The fix of vouch-16 therefore widens this: any source but an import ends the trust, with or without `relist`. Importing the files again before
that source starts keeps their leases.

**Closed** with [claims](../claims.md#three-guesses-that-went-with-it).

**Test.** `TestRestoredImportsCountOnceTheyAreSentAgainWhoeverComesLater` in `internal/leases/control`.
