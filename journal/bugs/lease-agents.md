# Bugs in the lease agents

## agents-1: an old route took the calls of a gateway pod that was reported late

**Found by** a tester, as agents-1.

**Showed.** Calls that went to `new` were final as calls to `old`.

**Cause.** The lease was dated back to the pod's start, and the route's end was not.

**Fix.** A pod's arrival removes the routes that it lacks, over the time in which it may have run.

**Cost.** None.

**Test.** `TestRouteEndsWhenAPodThatDisagreesStarted` in `agent/internal/kube`, which the code without the fix does not pass.

## agents-2: a rollout and rollback in a map outage left the old route in force

**Found by** a tester, as agents-2.

**Showed.** Calls that went to `new` were final as calls to `old`.

**Cause.** No snapshot was taken in the outage, and finished pods did not count in routes.

**Fix.** As [agents-1](lease-agents.md#agents-1-an-old-route-took-the-calls-of-a-gateway-pod-that-was-reported-late) and [agents-3](lease-agents.md#agents-3-a-source-did-not-look-while-the-map-was-away).

**Cost.** None.

**Test.** `TestRouteSkipsTheRunOfAPodThatIsFirstSeenFinished` in `agent/internal/kube`, which the code without the fix does not pass.

## agents-3: a source did not look while the map was away

**Found by** a tester, as agents-3.

**Showed.** A line that changed and changed back in an outage was never seen.

**Cause.** A snapshot was taken only after the last one was acknowledged.

**Fix.** Snapshots go on while a request waits or fails, and their events are saved. The book keeps the progress that it last stated, so that an outage does not hide an earlier copy of the directory.

**Cost.** Up to 200,000 events in memory and on disk. Past that, and before a new or changed source's first answer, it does not look. A static file that changes and changes back while the source is stopped still goes unseen.

**Test.** `TestSourceKeepsWatchWhileTheMapIsAway` in `agent/internal/ledger`, which the code without the fix does not pass.

**Since 0.5.0** [the agents send claims](../agent-claims.md). If a static file is written during a stop, that time goes to nobody.

## agents-4: a restart dropped hosts' recent addresses

**Found by** a tester, as agents-4.

**Showed.** Calls to an address that DNS gave 10 s before went to `internet`.

**Cause.** The times of answers were only in memory.

**Fix.** They are kept in `hosts.json`.

**Cost.** A small synced write after each round of answers.

**Test.** `TestHostKeepsItsRecentAddressesAcrossARestart` in `agent/internal/static`, which the code without the fix does not pass.

## feeds-1: a departed pod's blanks ended another source's lease for good

**Found by** a tester, as feeds-1.

**Showed.** A node died, and a static line got the address of one of its pods. Once the pod was collected, calls to the new machine were final as `internet`.

**Cause.** Blanks are acquires, and any acquire ends the earlier leases that are not until released.

**Fix.** The source asks the map in each round about the addresses of pods on unreachable nodes, and begins no blanks for time in which another source claims one. A node that is deleted while unreachable stays so for its pods. A static line also takes its address back (feeds-7). A claim that ends nothing was rejected, as it needs a new rule in every part that resolves owners.

**Then.** Blanks still ended a plain lease that was in conflict with a pod on a live node. The source now asks about the address before it takes in such an end. If there is a rival, the pod's own lease goes on in place of the blanks, so the two claims stay.

**Cost.** Up to 50,000 addresses in each heartbeat while nodes are down. One more request in a round in which a pod goes at an unknown time. Blanks still end a plain lease if that request fails, if only a new list shows that a pod on a live node has gone, or if they are for time in which another pod may have had the address. That a deleted node was unreachable is forgotten at a restart.

**Test.** `TestPodOnADeadMachineEndsNoLeaseOfItsSuccessor` in `agent/internal/ledger`, and `TestPodOfADeadNodeStaysInDoubtWhenTheNodeIsDeleted` in `agent/internal/kube`. Also `TestPodThatGoesAtAnUnknownTimeEndsNoRivalsLease` in `agent/internal/ledger`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.

## feeds-2: captures that were imported again with `--hubble-leases` lost their owners

**Found by** a tester, as feeds-2.

**Showed.** After `1.json`, and then `1.json 2.json`, all of the second was final as unattributed. Another tester found it as excerpts-1.

**Cause.** The acquire was a repeat, and the first import's release still ended the lease.

**Fix.** Such leases are terms, and a release that the cluster has between two sightings is renewed at its instant.

**Cost.** One question to the cluster for each address. A renewal that is too late is reported, and counts from the settled time: see [excerpts-1](imports.md#excerpts-1-rotated-captures-lose-their-owners-for-the-rest-of-the-window-of-a-cut).

**Test.** `TestALongerCaptureRenewsItsLeases` in `test/e2e`.

## feeds-3: a grown log counted twice beside a lease older than history

**Found by** a tester, as feeds-3.

**Showed.** 1,625 flows were counted of 1,100.

**Cause.** A mark's only progress was the import's earliest record, so the cluster forgot it as history moved on.

**Fix.** A mark ends at its file's last flow.

**Test.** `TestEverySourceHoldsTheWatermarksUntilAllIsIn`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## feeds-7: a static line never got its address back

**Found by** a tester, as feeds-7.

**Showed.** A Service had a line's address as an endpoint for 8 s. Calls were then final as `internet`.

**Cause.** The static source did not ask about vacant addresses. kube-12 had left it out, taking a successor as a sign that the line was out of date.

**Fix.** It asks, and takes back. Its progress does not trail, so it dates the acquire at the vacancy, or at the settled time if that is later. Its renewal never gives way in a conflict, where the rival may be a pod on a dead node. [claims-1](leases.md#claims-1-a-static-lines-take-back-ends-a-next-tenant-that-is-reported-late-regression) and [claims-2](leases.md#claims-2-a-take-back-ties-with-the-next-pod-which-then-has-no-address-while-it-runs-regression) followed from this fix.

**Cost.** A line that is out of date names its address between other tenants. If windows settle within 5 s of the vacancy, that time stays a range's.

**Test.** `TestLineHasItsAddressBackFromWhenItWasLeft` and `TestHeardAddressIsTakenBackOnceAnotherSourceHasLeftIt` in `agent/internal/ledger`. The second had asserted that a line does not come back.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## feeds-8: a dead node took its address back as it was marked unreachable

**Found by** a tester, as feeds-8.

**Showed.** A static line got a dead node's address before the node was `Unknown`. From the mark on, calls were final as the node's.

**Cause.** To stop being until released, the lease was acquired again at the present, which ended the line's.

**Fix.** The source asks about its nodes' addresses every fifth round. At the mark it releases one that another source claims. Otherwise it dates the new acquire at the stated progress, so that a successor that it has not yet heard of ends it.

**Then.** A node that was already `Unknown` when first seen, or a pod on one, still took its address. The source now asks first, and leaves it to a rival.

**Cost.** The nodes' addresses in every fifth heartbeat. A node that is first seen as `Unknown` while the map does not answer still takes its address.

**Test.** `TestDeadMachineEndsNoLeaseOfItsSuccessor` in `agent/internal/ledger`. Also `TestHolderThatIsDeadWhenFirstSeenEndsNoLease` in `agent/internal/ledger`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.

## feeds-10: changing a line's first address gave its others to a range

**Found by** a tester, as feeds-10.

**Showed.** `10.0.0.5,10.0.0.6 checkout` became `10.0.0.6 checkout`, and the calls between two readings were final as `internet`.

**Cause.** The workload is named after the first address, so one lease ended at the last reading and another began at this one.

**Fix.** A line's lease begins where the last one ended, if that was of the same service and role in the last reading. A workload for each address was rejected, since the upgrade would have made this very gap.

**Cost.** None.

**Test.** `TestRewrittenLineKeepsItsAddressOnlyForTheSameService` in `agent/internal/ledger`.

## feeds-13: a pod that was deleted by force gave its last 2 s to a range

**Found by** a tester, as feeds-13.

**Showed.** Its last calls were final under a static `10.0.0.0/8`.

**Cause.** Its blanks ended at the snapshot, though a kubelet lets it run for 2 s.

**Fix.** They end 2 s after the deletion was seen, or with the first second of the next tenant.

**Then.** A pod that only a new list showed to be gone had blanks only up to that list. They now go on for 2 s after it.

**Cost.** Those seconds have no owner.

**Test.** `TestTimeThatGoesToNobodyIsKeptFromRanges` in `agent/internal/kube`. It had asserted no claim in those seconds. Also `TestPodThatANewListLacksKeepsItsLastSecondsFromRanges` in `agent/internal/ledger`.

## feeds-14: a host name that no longer existed kept its address from the next host

**Found by** a tester, as feeds-14.

**Showed.** After NXDOMAIN, the next host got the address 55 s late.

**Cause.** A failed lookup left the last answer current.

**Fix.** That a name has no address counts as an answer, so its addresses only linger. Other failures do not: a timeout would give a shared address to the other host alone.

**Cost.** None.

**Test.** `TestOnlyAHostThatIsGoneGivesWayToTheNext` in `agent/internal/static`.

## feeds-15: `Probe.Close` leaves the source holding finality after an unreadable spool file or a flow from the future

- **Found by:** a tester (feeds-15).
- **Cause, by the tester's reading:** No empty batch is sent for those, and `last` waits for the missing `seq`.
**Open.** No change was made. The batch stays in the spool, and a later run can still deliver it. An empty batch under its `seq`, as for a damaged file, would make that delivery a conflict, and so turn a wait into a loss.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.

**Since 0.5.0** a closing probe gives up the kept batches that no spool has. With a spool, [`Close`](../../docs/sending.md#the-go-client) returns `ErrKept`, and the hold lasts for up to `silence`.

**Closed** with [holds](../holds.md). Its script is among those that must pass.

## feeds-16: a new mirror of a static pod put `lease_too_late` on the pod's whole life

**Found by** a tester, as feeds-16.

**Showed.** The mirror was deleted and made again. No owner changed, and every window since the pod's start got the notice.

**Cause.** The mirror has a new UID and the old `startedAt`, from which it was acquired.

**Fix.** A pod with the name, node, owner and start of the address's last tenant begins at the stated progress, or at that one's end if it is earlier.

**Cost.** A mirror that stays away for longer than `--delay` still gets the notice.

**Test.** `TestNewRecordOfARunningContainerIsNotLate` in `agent/internal/ledger`.

## feeds-17: a range's renewal was missed under a narrower lease

**Found by** a tester, as feeds-17.

**Showed.** The next term of 10.0.0.0/8 never held while 10.0.0.0/16 was leased.

**Cause.** Only the history of the range's first address was read.

**Fix.** If a narrower lease hides some of it, the address after that lease is asked about too, and so on.

**Cost.** A question for each narrower lease at the range's start.

**Test.** `TestARangeIsRenewedThoughNarrowerLeasesBeginIt` in `test/e2e`.

## feeds-19: after a restart, a long-evicted pod made short jobs unattributed

**Found by** a tester, as feeds-19.

**Showed.** A job that had ended 12 s before the source restarted lost all its calls.

**Cause.** The time at which a pod was first seen in a final phase was only in memory, so a list dated it at the present.

**Fix.** That time is no later than the last write to the pod's status, which the API server records in `managedFields`.

**Cost.** A pod whose `managedFields` have been cleared is still a stray at each start.

**Test.** `TestEvictedPodInAListIsAStrayOnlyUntilItsLastStatus` in `agent/internal/kube`.

## feeds-20: blanks took an address from another cluster's pod

**Found by** a tester, as feeds-20.

**Showed.** While one cluster's source was stopped, its pod went and another cluster's pod got the address. That pod's calls were unattributed, with a false `conflicting_leases`.

**Cause.** The blanks spanned the stop and were until released, so they were rivals of each tenant in it.

**Fix.** Blanks are plain acquires, which a later acquire of any source ends.

**Cost.** Where two clusters overlap and have no networks, a pod that starts in the other's unsure time gets that time.

**Test.** `TestPodOnADeadMachineEndsNoLeaseOfItsSuccessor` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## feeds-21: a row whose end was moved later was ignored if the old end had settled

**Found by** a tester, as feeds-21.

**Showed.** The import exited 0, and its flows were final as unattributed.

**Cause.** The import counted on a too-late verdict, but the acquire was a repeat.

**Fix.** It is refused, as when the old end is not settled. Acquiring again would be a guess: the cluster's release may be an early one that the table lacks.

**Test.** `TestARowWhoseSettledEndIsMovedLaterIsRefused` in `test/e2e`.

## kube-1: an address that left a Service, node or pod lost its last 95 s

**Found by** a tester, as kube-1.

**Showed.** Calls from 30 s before an endpoint was removed were final as calls to `internet`. A pod whose sandbox died lost its calls likewise.

**Cause.** A holder that stayed, and had no run that dated the loss, was cut back to the stated progress.

**Fix.** A holder with no runs, or whose run from that address still shows, keeps it until it was last seen there. Otherwise it keeps it to the last exit of a run that began there.

**Cost.** None.

**Test.** `TestAddressThatIsTakenAwayKeepsItsPast` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-2: orphaned pods were renamed

**Found by** a tester, as kube-2.

**Showed.** After `--cascade=orphan`, calls to `db` were final as calls to `db-0`.

**Cause.** With no owner reference, the pod's own name was taken as sure.

**Fix.** A pod with a generated name, or a ReplicaSet or Job with its maker's mark, keeps the name on record when it has no controller.

**Cost.** An orphan that the source never saw with its controller, or that is on its node's network, has no record and goes by its own name.

**Test.** `TestOrphansKeepTheirNames` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-3: after a reboot, an init container's calls went to the previous tenant

**Found by** a tester, as kube-3.

**Showed.** Two pods came back with each other's addresses, reported late. One's calls were final as the other's.

**Cause.** Any run that began before the last snapshot was taken for one at the old address, and the newcomer's earlier runs kept nobody off.

**Fix.** A tenancy records the last time at which it is proven to have run, and only runs that began by then date its end. A restarted pod keeps others off from its last proven time elsewhere, but not off time in which they are proven to have run.

**Cost.** The init run is unattributed.

**Test.** `TestRunsAfterARebootAreNotThePreviousTenants` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-4: a Service that was switched to absent pods stayed with the old service

**Found by** a tester, as kube-4.

**Showed.** Rejected calls to a Service that selected `green` were final as failed calls to `blue`.

**Cause.** The owner on record was kept whatever the selector.

**Fix.** The record has a hash of the selector, and counts only under the same one. So do the routes of the Service's node ports. Pods with no address name the owner if there are no others.

**Cost.** None.

**Test.** `TestServiceKeepsItsOwnerOnlyUnderOneSelector` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-5: a source did not see that the map and its directory disagreed

**Found by** a tester, as kube-5.

**Showed.** A source was pointed at a second map and back, or started on an earlier copy of `--dir`. A pod that had ended meanwhile kept its address for good, and its successor's calls were final as its own.

**Cause.** The source listed again only if the map had no progress for it, or had been restored. And only a restore made a listing end what it left out.

**Fix.** The book keeps the map's ID, so a return is noticed as in backup-5. The book is saved before it is sent, so a map with more progress than it shows that the directory is old or empty. The source then starts a new book after that progress, and asks for a listing with `relist`. Listing from the old book was rejected: it would acquire again the pods that it wrongly takes to be running.

**Cost.** The time from the map's progress to the listing is unattributed for tenants that the source no longer knows. Routes name no source, so a listing ends any that it leaves out for a middlebox that this source has leased, as after a restore.

**Tests.** `TestSourceListsToAMapThatItComesBackTo` and `TestSourceOnAnEarlierCopyOfItsDirectoryListsAfresh` in `agent/internal/ledger`, and `TestSourceThatMustListAloneEndsOnlyItsOwnLeases` in `internal/leases/control`.

## kube-8: a draining gateway pod stopped counting in its routes

**Found by** a tester, as kube-8.

**Showed.** A minute after its ReplicaSet was deleted, the old pod's calls followed the new route.

**Cause.** Its lease kept the name on record, while routes were judged by its fallback name.

**Fix.** Snapshots name pods by the record too, so routes and Services agree with leases.

**Cost.** None.

**Test.** `TestPodCountsInTheRoutesOfTheServiceOnRecord` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-9: a route that was just set held through a gap

**Found by** a tester, as kube-9.

**Showed.** The source stopped just after sending a route. Calls after a later rollout followed it.

**Cause.** The removal was dated at the last known time, which was before the route's own.

**Fix.** The book keeps each port's recent changes, and a removal comes after each that set a route.

**Cost.** None.

**Test.** `TestRouteThatWasJustSetDoesNotSpanAGap` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-10: a killed source vouched for doubtful owners

**Found by** a tester, as kube-10.

**Showed.** A job's calls went to a pod on a dead node, and a Service that was switched and switched back kept its owner.

**Cause.** Two equal snapshots were taken to prove the time between them.

**Fix.** After a new list, a pod on an unreachable node begins anew. So does a Service whose version has changed, also after 10 s without a snapshot.

**Cost.** That time is unattributed, even if the Service's change was only an annotation.

**Test.** `TestUnwatchedTimeGoesToNoOwnerThatMayHaveChanged` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-11: calls to a gateway's Service followed the wrong port's route

**Found by** a tester, as kube-11.

**Showed.** A Service led 8080 to 9000, and its calls followed the container's route for 8080.

**Cause.** Routes are by the container's port, and `targetPort` was not read.

**Fix.** Such a port has a route only if its target has the same one. Making the Service a gateway of its own was rejected, as it would rename its addresses.

**Cost.** Direct calls to that container port are unresolved too.

**Test.** `TestPortThatAServiceLeadsElsewhereHasNoRoute` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-12: a Service never got its load balancer's address back

**Found by** a tester, as kube-12.

**Showed.** A static file named the address for 3 s. From then on its calls went to the range around it.

**Cause.** Any later acquire ends such a lease for good, and the source never learned of it.

**Fix.** Every fifth round, the Kubernetes source names these addresses in `ask_vacant`, and acquires again those that have no lease, from when the last one ended. Acquiring on a timer was rejected, as that takes the address from a tenant that is still there. `until_released` would make two claims of every override. An unreachable node and a static line do not come back, since their successor shows that they are out of date.

**Cost.** A field in the request and one in the answer. The address is vacant in provisional windows for about 5 s, and stays so in final ones for whatever part of that `--delay` does not cover. A source asks about 50,000 addresses at a time.

**Test.** `TestHeardAddressIsTakenBackOnceAnotherSourceHasLeftIt` in `agent/internal/ledger`, and `TestAddressIsVacantOnceItsLastTenantHasLeft` in `internal/leases/lease`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## kube-13: a move that was reported too late left no notice

**Found by** a tester, as kube-13.

**Showed.** The previous tenant was final, with no `lease_too_late`.

**Cause.** A moved pod's start was dropped if it was before the stated progress.

**Fix.** The true start is sent if it is later than the old tenancy's.

**Cost.** None.

**Test.** `TestMoveThatIsReportedTooLateHasItsTrueTime` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-14: a pod that was deleted by force between snapshots was dropped

**Found by** a tester, as kube-14.

**Showed.** Its last calls went to the next tenant, and its others to nobody.

**Cause.** Deleted pods that had not finished were taken to have been in an earlier snapshot.

**Fix.** They are in the snapshot, and end at their deletion. A pod that is deleted after its first crash has no dated end either, which random pods showed.

**Cost.** None.

**Test.** `TestPodThatIsDeletedByForceBetweenSnapshotsKeepsOthersOff` and `TestPodThatIsDeletedAfterItsFirstCrashMayHaveRunAgain` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-15: a retired source that came back reported no outage

**Found by** a tester, as kube-15.

**Showed.** A service had no ready pod. After its source was retired and started again, answers no longer said so.

**Cause.** Retiring takes back a source's word on readiness, and the agent sent only its leases again.

**Fix.** It sends its statuses and routes again too, dated just after the retirement, since a repeat revives nothing.

**Cost.** `unready_since` is then the time of the retirement.

**Test.** `TestRetiredSourceSaysItsRoutesAndReadinessAgain` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## kube-16: setting `--local` gave the last 95 s to the other cluster

**Found by** a tester, as kube-16.

**Showed.** East's calls from before the change were final as those of west's pod.

**Cause.** East's claims were withdrawn from the stated progress on, which left west the only claimant.

**Fix.** Two claims that name no pod hold each such address in the old network until the change. The real leases can't stay, as late reports would not correct them. A lease to `(unattributed)` failed, being only for ranges. Claims at the stated progress alone failed too: the source's own later acquires ended them.

**Cost.** Four or more events for each address, once. A probe that is restarted after its lease source still sends in the old network until then, so the manual has the probes go first.

**Test.** `TestAddressThatLeavesItsNetworkIsNotFreeThereBeforeTheChange` in `agent/internal/ledger`, which the code without the fix does not pass.

## kube-17: a restore of etcd went unseen

**Found by** a tester, as kube-17.

**Showed.** A paused source kept a pod that the restored API server did not have.

**Cause.** A restore was noticed only if the version had fallen.

**Fix.** After 9 s with no answer, the watch catches up and a list then replaces the content. No progress is stated in between.

**Cost.** A list of each kind after such a gap. A restore within 9 s would still go unseen.

**Test.** `TestRestoreThatHasPassedTheOldVersionIsFoundOut` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-23: after a slow pull, a restarted pod's first run went to the previous tenant

**Found by** a tester, as kube-23.

**Showed.** The first run's calls were final as those of a pod on a dead node.

**Cause.** A pod's earliest possible start was ignored if it was before the stated progress.

**Fix.** The later of the two is used.

**Cost.** The previous tenant loses up to 95 s in which it is not proven to have run.

**Test.** `TestFirstRunAfterASlowPullIsNotThePreviousTenants` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-24: a pod that moved to a former tenant's address had no lease

**Found by** a tester, as kube-24.

**Showed.** Under Multus, the pod stayed unattributed while it ran.

**Cause.** A finished pod ended the presumed tenancy, and the status that confirmed the address began no new one.

**Fix.** An ended presumed tenancy begins anew when the address is assigned.

**Cost.** None.

**Test.** `TestStatusConfirmsAnAddressThatAFormerTenantShows` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-25: a pod that was deleted as it started lost its lease

**Found by** a tester, as kube-25.

**Showed.** It was unattributed for its whole grace period.

**Cause.** It looked finished for a moment, and only a newer first start revived a tenancy.

**Fix.** An undated end is undone by any run that was not known, from that run's start.

**Cost.** None.

**Test.** `TestPodThatIsDeletedAsItStartsKeepsItsAddress` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-26: a short cut from the API server lost pods

**Found by** a tester, as kube-26.

**Showed.** Of five jobs that came and went in cuts of 10 s, two had no lease.

**Cause.** The cut counted as a stalled watch, and a list has no deleted pods.

**Fix.** A list replaces the watch only after two watches that were opened, were behind and brought nothing.

**Cost.** None.

**Test.** `TestCutLosesNoPodThatTheWatchCanBring` in `agent/internal/kube`, which the code without the fix does not pass.

## kube-27: a pod kept the calls of a tenant that no snapshot had

**Found by** the [random pods'](../random-pods.md) test, and by a tester's runs on a real API server.

**Showed.** 37 of 541,481 calls, and 15 of 36,982 flows, had the wrong owner. The tester kept the traces of four. Each was in the first second of a pod whose predecessor was deleted by force, shortly before the source began afresh.

**Cause.** Two parts of a lease rest on there being no other tenant: its rounded first second, and the time from its last proven run to its end. The source took a tenant that it had not seen for one that was not there.

**Fix.** It notes *strays*: the times in which a pod may have run at an address that was never reported. Those are the last times of a pod with no reported end, the earlier runs of one that is first seen after a restart, and time that was not watched. Pods of other services give up their unproven parts of such a time. A pod in its node's own range minds only that node's strays.

**Failed attempts.** Ending every vanished pod at the stated progress leaves the first second wrong. The first version took a moved pod's last run for a stray, which brought kube-1 back. It also missed an end that was learned after the stray, in 1 of 550,272 calls.

**Cost.** More calls are unattributed: see [the runs](../random-pods.md). Where pods' addresses are not from their nodes' ranges, one pod that is deleted by force costs every pod of another service its first and last second, for up to `--delay`. In a large cluster of that kind, this may be most of the time, and a job of a second or two then has no name.

**Test.** `TestRandomPodsThatGoUnreportedGetNoWrongOwner`, `TestPodWithNoReportedExitKeepsNoTimeThatAnotherMayHaveHad`, `TestPodThatWentUnseenMayHaveHadANewPodsFirstSecond` and `TestRunAtAKnownAddressIsNoStray` in `agent/internal/kube`.

## lists-7: a listing dropped an unchanged route

**Found by** a tester, as lists-7.

**Showed.** After a restore, calls ended at the gateway from the backup until another route's last change.

**Cause.** That of [pods-2](leases.md#pods-2-a-listing-dated-every-route-at-the-last-change-of-any-route).

**Fix.** The same.

**Cost.** None.

**Test.** `TestListingRepeatsEachRoutesOwnEvent`. Each fails without the fix.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## old-17: a node's death gave away time that was in doubt

**Found by** a reading, as old-17.

**Showed.** Two live pods had one address. When the older one's node died, the newer got up to 95 s.

**Cause.** Doubt about a pod ended it at its rival's start, however long both had been alive.

**Fix.** A tenancy records when it was last trusted, and the rival's sole claim begins when the doubt does.

**Cost.** A new pod at a dead node's address is unattributed until that node is marked `Unknown`.

**Test.** `TestSharedAddressStaysInDoubtUpToANodesDeath` in `agent/internal/kube`, which the code without the fix does not pass.

## old-18: tests had been eased, and the fault test missed a planted fault

**Found by** a reading, as old-18. It was checked by someone who wrote none of these tests.

**Showed.** Four commits had given tests more time or a narrower measure after they failed. A Go client whose progress ignored its waiting batches passed the fault test.

| Commit | Verdict | Now |
|---|---|---|
| ff42d06 | Weaker. With a `--delay` of 60 s, progress came nowhere near the late exit. The scenes do need it, since at 5 s they raced the machine | `TestExitThatIsReportedJustWithinTheDelayKeepsItsTime` plays both on a clock of its own, with progress 0.2 s short of the exit. It fails if progress is a second early |
| 294a680 | Right. A new caller's pair has no other real call, so an edge by another way is a true ghost. The filter also stops such an edge from counting as a success | Unchanged |
| a5145b0 | Weaker in one way: the test no longer read the probe's progress. Its bound was tighter. The 20 s more are from 40c7a6c, which allows the other probes 30 s in place of 10, and the benchmark's times follow the pace of 80 s | The lag is the greater of both measures. With progress planted to stand still, 200 of 200 probes fail |
| db21e2f | Right for the simulation and `test/finality`: those limits only catch a hang, and the tests' own bounds are in virtual time. The other packages did not need 20 minutes | They have 12 again |

**Cause of the miss.** A backlog leaves oldest first and several at once, so a batch as old was always in flight, and held progress anyway. It also drained before a window could close.

**Fix.** The fault `client-backlog` adds a probe that has one batch of each kind in flight, and sends one for each eight that it makes. That lasts until the window of its oldest would have closed. The rig checks that such a backlog is there. The other faults, limits and workloads are as they were.

**Cost.** About 80 s of CI.

**Test.** With the loop over `waiting` taken out of `backlog.progress`, 3 runs of 3 broke `final-exact`, `late-once` and `client-delivers`. Without that plant, 4 of 4 broke nothing.

## pods-1: a late gateway pod's calls followed another cluster's route

**Found by** a tester, as pods-1.

**Showed.** Two clusters ran one gateway. East's pod was replaced by one with a new route, reported 25 s late. Its calls were final on west's backend.

**Cause.** The pod's lease went back to its start, and its route only to the report. The source vetoed only where it had a route of its own.

**Fix.** A listener's past now has three states: a route, a veto, and silence. Each round replaces silence by a veto wherever one of the fleet's middleboxes holds an address, back to the stated progress. That also covers pods that never agreed, and a fresh listing. Dating the route back instead was rejected: other pods of that time may have lacked it.

**Cost.** Where another source has the same route, a gateway's first pod in a fleet leaves the port unresolved from its start until it is seen. A port that is new to a running gateway does so for `--delay`.

**Test.** `TestLateGatewayBarsOtherSourcesFromItsStart` and `TestPodsThatNeverAgreedBarOtherSources`. Each fails without the fix.

## pods-4: a gateway with no pods in one cluster had no route in any

**Found by** a tester, as pods-4.

**Showed.** East's last gateway pod ended, and its Service stayed. West's calls ended at the gateway from then on.

**Cause.** The Service's address keeps its pods' role, and counted as a running middlebox.

**Fix.** Fronts do not count.

**Cost.** None.

**Test.** `TestServiceWithNoPodsBarsNoRoute`. Each fails without the fix.

## pods-5: a retired source stated progress before its leases were back

**Found by** a tester, as pods-5.

**Showed.** The source returned while the map was slow. All the time since its retirement was final as unattributed.

**Cause.** It kept watch during the greeting, and sent those rounds with their progress before it acted on the retirement.

**Fix.** It acts on the retirement first, and sends nothing while its leases are withdrawn. A reading found that a source that came back from another map acted on an old retirement again. It now goes back no further than that map's progress.

**Cost.** None.

**Test.** `TestRetiredSourceStatesNothingBeforeItsLeasesAreBack` and `TestOldRetirementIsNotActedOnAgainAfterAnotherMap`. Each fails without the fix.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.

## pods-6: new settings marked history late

**Found by** a tester, as pods-6.

**Showed.** After a restart with `--cluster`, final windows since a route's removal got `lease_too_late`.

**Cause.** The old name lifted each veto just after it began, however long ago.

**Fix.** It lifts them at the change. The new name says the routes from where its leases begin.

**Cost.** None.

**Test.** `TestNewSettingsDateRoutesAsLeases`. Each fails without the fix.

## pods-7: a static source marked another map's history late

**Found by** a tester, as pods-7.

**Showed.** A static source was pointed at a running map. Its final windows got `lease_too_late`.

**Cause.** A listing repeats the first acquire of a lease that gives way, so as not to end another source's.

**Fix.** A static source renews every lease as it starts, so the old time protects nothing then. At a map that does not know it, it begins where that has settled. So do any source's routes.

**Cost.** The Kubernetes source still repeats the first acquire of a load balancer's or outside address, and so marks such a map's history. A later one could take the address from its true owner, which is worse.

**Test.** `TestStaticSourceClaimsNoHistoryOfAMapThatItIsPointedAt`. Each fails without the fix.

## pods-8: an orphaned pod was renamed at a new address

**Found by** a tester, as pods-8.

**Showed.** A pod whose StatefulSet had been deleted with `--cascade=orphan` got a new sandbox, and `default/db` became `default/db-0`.

**Cause.** Its name was looked up only at its present addresses.

**Fix.** It is looked up by workload, and kept in the summary while the pod is listed, as a reboot may outlast its tenancy. A reading found that a fallback name counted as sure once it was on record, and split the pod's Service. It no longer does.

**Cost.** A round in which such a pod is first seen indexes all tenancies.

**Test.** `TestOrphanKeepsItsNameAtANewAddress` and `TestFallbackNameDoesNotSplitAService`. Each fails without the fix.

## probe-7: calls that the machine's firewall stopped were final as good

**Found by** a tester, as probe-7.

**Showed.** A UDP stream that a new rule dropped stayed good for as long as it lasted. So did handshakes whose SYN-ACK was dropped.

**Cause.** Any conntrack entry was taken for proof that a datagram had passed, but dropped datagrams keep an old entry alive. A SYN-ACK was copied before the firewall.

**Fix.** A SYN-ACK is copied after the firewall. A datagram has passed only if it is copied there too or, where NAT changes it, if one of its exchange was within the last sweep.

**Failed attempt.** The first rule left the datagram's sender in a set, and the second copied that sender's next datagram and deleted the entry. That was exact, but the kernel keeps deleted entries for a while, all in one bucket. A socket with many peers slowed its own packets so much that `TestProbeFitsItsManifestWith200000BusyEntries` did not end in 8 minutes.

**Cost.** A busy stream through NAT shows as failed up to one sweep later than a direct one. The probe asks conntrack once in each sweep of such a stream.

**Test.** `TestStreamFailsOnceTheFirewallDropsIt`, `TestHandshakeWhoseAnswerTheFirewallDropsFails` and `TestDatagramThatFindsTheSecondGateShut`.

## routes-1: a gateway's route that was edited unseen was taken for its past one

**Found by** a run of random gateways under kills of the source, while other fixes were checked.

**Showed.** While the source was stopped, a gateway pod started with another route than the service had, took calls, and was edited to the usual one. Its calls were final as calls to the usual backend, with no notice.

**Cause.** A new pod's routes were taken to hold from its start.

**Fix.** If `managedFields` show that the annotation was written after the pod may have begun, the service has no route from then until the pod is seen.

**Then.** The same now holds for a pod that was already known, for the time that the source was not watching.

**Cost.** Those calls are unresolved. An edit is still missed if it is undone between two snapshots of a source that is watching, or if `managedFields` have been cleared.

**Test.** `TestRouteThatWasEditedUnseenSaysNothingOfThePodsPast` in `agent/internal/kube`. Also `TestRouteThatWasEditedAndPutBackUnseenIsNotKnownForThatTime` in `agent/internal/ledger`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.

## senders-3: a source with a new name and another map never sent its routes

**Found by** a tester, as senders-3.

**Showed.** Calls through a gateway stayed unresolved.

**Cause.** A change of settings sent routes only if the prefix had changed.

**Fix.** It always sends them.

**Cost.** None.

**Test.** `TestNewNameAtAnotherMapSendsItsRoutes` in `agent/internal/ledger`, which the code without the fix does not pass.

## senders-10: setting `--local` brought back pods that had ended

**Found by** a tester, as senders-10.

**Showed.** A dead pod held its address in the new network for good.

**Cause.** Its release was on record as sent, but to the old network.

**Fix.** After a change of settings, all recorded events from the withdrawal on are sent again.

**Cost.** About one more event for each address, once.

**Test.** `TestNewNetworkGetsTheEndsOfRecentLeases` in `agent/internal/ledger`, which the code without the fix does not pass.

## strays-1: time that went to nobody went to a range

**Found by** a tester, on a real API server.

**Showed.** Two pods were deleted by force. The calls of one were final under the name of a static `10.0.0.0/8`, or of a Service of another cluster that listed the pod as an endpoint.

**Cause.** The source only released such time, and the map gives an address with no claim to whatever else has it. Gaps between tenants did the same.

**Fix.** Any time in which a pod may have had an address, and that nobody owns, is leased to two *blanks*. Only a range can be leased to `(unattributed)`.

**Cost.** Up to five more events for each such time. No blank begins before the stated progress, so the long-past first seconds of a first listing have none.

**Test.** `TestTimeThatGoesToNobodyIsKeptFromRanges` in `agent/internal/kube`.

## strays-2: a job that never reported an address gave its calls to the next tenant

**Found by** a tester, on a real API server.

**Showed.** The only status of a short job had dates and no address. Its calls went to the pod that started there in the same second.

**Cause.** Only a pod with no dated end was a stray.

**Fix.** A finished pod that has run, with no address and no listed tenancy, is a stray for its runs.

**Cost.** Pods of other services lose a first second that falls in those runs.

**Test.** `TestJobThatNeverReportsAnAddressMayHaveHadANewPodsFirstSecond` in `agent/internal/kube`.

## strays-3: a pod that never ran removed another cluster's route

**Found by** a tester, on a real API server.

**Showed.** An unscheduled pod with a route was in one cluster for 3 s. The calls of another cluster then ended at the gateway, before and after.

**Cause.** The ports of any holder counted as known to the source, which vetoes those that it has no route for.

**Fix.** Only a holder with an address counts.

**Cost.** None. A pod that does get an address still vetoes from the stated progress, which leaves calls unresolved.

**Test.** `TestPodThatNeverRanSaysNothingOfRoutes` in `agent/internal/kube`.

## strays-4: a quiet cluster counted as unwatched

**Found by** a tester, on a real API server.

**Showed.** With no progress notices from etcd, and few changes of pods, 50 of 60 calls were unattributed.

**Cause.** A watch that stays behind is replaced by a list about every 10 s, and each such list counted as having missed pods.

**Fix.** That list follows the watch at once. If nothing in it differs, it has missed nothing that lasts, and the watch goes on from its old version, which brings any pod that came and went. A list that differs counts as before.

**Cost.** The lists go on even if the store then falls still. A pod that came and went between two lists is missed if the watch never brings it.

**Test.** `TestQuietWatchMissesNoPod` in `agent/internal/kube`.

## strays-5: a restart of the source took watched time from pods

**Found by** a tester, on a real API server.

**Showed.** One pod was deleted by force shortly before or after a restart, and lost up to a delay of its own past.

**Cause.** The strays were saved as one time with no names. A new shade was also joined to that of the first listing, however old.

**Fix.** Up to 100 strays are saved by name. A shade that ended before the stated progress is replaced.

**Cost.** Up to 17 kB a round. With more strays a restart acts as before.

**Then.** Two pods of different services that ended while the source was stopped still shaded each other. Their exits were not seen, so either may have followed the other, and no rule in the book can tell. So the exits are now fetched. Each round saves the resource versions of its pods and controllers. A restart lists at exactly those, watches up to the present, and lists again, as after a time with no answer. If the API server no longer has that history, the restart is unwatched time as before. It costs a second list at each start, and up to 10 s before the first snapshot.

**Test.** `TestRestartDoesNotTurnAPodsStrayAgainstIt` and `TestShadeThatIsPastJoinsNoNewOne` in `agent/internal/kube`, with `TestRestartMissesNoPodWhileTheStoreHasItsHistory` there and `TestCursorOutlastsARestart` in `agent/internal/ledger`.

## strays-6: deleting a long-evicted pod made short jobs unattributed

**Found by** a tester, on a real API server.

**Showed.** A failed pod was cleaned up 10 s after a job ran on its node, and all the calls of the job were unattributed.

**Cause.** Each version of a pod with no dated end was a stray up to its arrival.

**Fix.** A pod in a final phase keeps the time at which it was first seen in it.

**Cost.** None. That time is not saved, so such a pod is a stray once more when the source starts.

**Test.** `TestCleanUpOfAnEvictedPodIsNoStray` in `agent/internal/kube`.

## strays-7: a restore from before a new `--service-prefix` left a gap and a false notice

**Found by** a tester, on a real API server.

**Showed.** Windows that were final before the backup got `lease_too_late`, and a pod that had never changed had no owner for about 16 s.

**Cause.** A listing repeats each lease's first acquire, and gave it the present prefix. That was a new event, which tied with the original.

**Fix.** The book keeps its former identities, and when each ended. A map that knows the source from before such a change is sent that time's acquires under that time's prefix.

**Rejected.** A new acquire at the backup's progress. It would tie with the backup's later events in the same way, and end another source's lease.

**Cost.** If `--network` or `--local` has moved an address, its time from the backup to the change goes to nobody, since a request has one scope. So do the routes of that time under a former prefix.

**Test.** `TestListingSaysTheTimeBeforeNewSettingsAsItWasSaid` in `agent/internal/ledger`.

**Since 0.5.0** the book keeps no former identities, so the time from the backup to the change [goes to nobody](../agent-claims.md#limits) again. The README lists that among the known issues.

## strays-8: a source that came to a running map marked its history late

**Found by** a tester, as the rest of [pods-7](lease-agents.md#pods-7-a-static-source-marked-another-maps-history-late).

**Showed.** A running static source was switched to another map, or a Kubernetes source with a load balancer's address was restarted at one. That map's final windows got `lease_too_late`.

**Cause.** A listing repeats the first acquire of a lease that gives way, and every route's own event. The map took those for late news of its own history.

**Open.** The fix was undone.

**Failed attempt.** The events keep their times. A source that a map did not know sends `claims_from`, which is how far that map had settled, and the map marks nothing before it. That also hid a source that was truly late, so a wrong owner was final with no notice ([vouch-9](backup.md#vouch-9-claims_from-hid-a-source-that-came-late)).

**Rejected.** Dating those events where the map has settled. That would take an address from its true owner, if that is another source's plain lease. Asking first whether the address is vacant fails when both sources move, and the outdated one comes first.

**Since 0.5.0** this is [a limit](../missing-facts.md#what-stays): nothing shows whether the notice is needless.

## tenants-1: the successors of pods that ended undated were unattributed

**Found by** a test, named below.

**Showed.** Six pods that took over an address 80 s before its last tenant's end was reported had no owner for that time. It came with the fix of [old-17](lease-agents.md#old-17-a-nodes-death-gave-away-time-that-was-in-doubt), and was never released.

**Cause.** That fix trusted a pod until it fell into doubt. But an end with no date is reported late, and says nothing of the time before.

**Fix.** Only a pod whose machine falls silent is trusted until then.

**Cost.** None.

**Test.** `TestPodsThatEndUndatedAndAreReportedLateDrawNoFalseEdge` in `agent/cmd/leasemap-agent`, unchanged.

## wires-9: a mistake in the static file took a host's address away, back to when it was made

**Found by** a tester, as wires-9.

**Showed.** A host's address rotated while another line had a typo. Once that was mended, the calls made to the old address while the name still had it went to `0.0.0.0/0`.

**Cause.** No snapshot was taken during the mistake, so the address ended at the last good one, and the new one began only at the mending.

**Fix.** The source goes on taking snapshots of the last good lines. They follow the hosts' addresses, but state no further progress, and a line still counts only until it was last read.

**What stays.** If the source is stopped during the mistake, the addresses that a host gives up meanwhile still end where the mistake began.

**Cost.** None.

**Test.** `TestHostIsFollowedWhileTheFileHasAMistake` in `agent/internal/static`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.

## wires-12: a node that died lost its last live calls if a Service listed its address

**Found by** a tester, as wires-12.

**Showed.** A Ready node, whose address was also a load balancer IP, made calls 45 s before it turned `Unknown`. They were unattributed, with no notice.

**Cause.** When its basis fell to that of the Service, all its unsettled time was judged anew by that, and the two tied.

**Fix.** The tenancy keeps the time at which its basis fell. Before that it gives way only to a tenant that the scheduler assigned.

**Cost.** A field in the agent's state.

**Test.** `TestDeadMachineKeepsItsLiveTimeAgainstAFront` in `agent/internal/ledger`.

## wires-13: a relabelled pod's earlier calls went to its new service

**Found by** a tester, as wires-13.

**Showed.** A pod made calls as `app=blue`, and was relabelled `green` before its address was reported, or while the source was stopped. The calls went to `green`.

**Cause.** A new tenancy was dated from the pod's start, with the owner of the latest snapshot.

**Fix.** The source notes when it saw a pod's service label or role change. A tenancy that it learns of later claims nothing before that, so the time goes to nobody.

**What stays.** A change that the source has not seen both sides of is still backdated: one before its first list, or within a gap that its watch can't replay.

**Cost.** After a stop, such a pod's time goes to nobody until the source has caught up, even after the relabelling. The time is kept in whole seconds: with it and the fields of [wires-8](probe.md#wires-8-a-service-took-back-a-load-balancer-ip-that-another-source-still-held) and [wires-12](lease-agents.md#wires-12-a-node-that-died-lost-its-last-live-calls-if-a-service-listed-its-address) at full width, pods and tenancies each took 32 bytes more, and `TestLargestClusterIsListedOnTimeInTheMemoryThatItRequests` failed at 391 MiB on a busy machine. Both are now their old size. It failed once more so, at 401 MiB, among its package's other tests at a load of 100. By itself it took 328 MiB, beside 336 before these changes.

**Test.** `TestTimeBeforeARelabellingIsNotTheNewServices` in `agent/internal/kube`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.
