# Bugs in the HTTP API, metrics and deployment

## admin-1: callers rejected at a proxy's front were missing from its backend's answers

**Found by** a tester, as admin-1.

**Showed.** The backend had no failing caller, and no warning, while every call failed.

**Cause.** Only the callee's own fronts were read.

**Fix.** The fronts of its proxies are read too. One rule, `approaches.backendOf`, follows any chain of fronts and proxies to the backend.

**Cost.** One more reading of the shards where a proxy has a front. Calls rejected at a gateway's front stay the gateway's, since nothing shows their backend.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.

## admin-2: a proxy's refusals were dropped after its relays had been rejected

**Found by** a tester, as admin-2.

**Showed.** After 20 s of rejected relays and 2 minutes of refusals, nobody was failing now.

**Cause.** The front or proxy that it last relayed to was taken for its backend.

**Fix.** Those are followed on, as in [admin-1](api.md#admin-1-callers-rejected-at-a-proxys-front-were-missing-from-its-backends-answers).

**Cost.** All of a callee's proxies are read if any may have refused.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.

## admin-3: a gateway's callers were not hit when its relays were rejected at a front

**Found by** a tester, as admin-3.

**Showed.** The gateway's row had no `behind`, and its callers were well in every view.

**Cause.** Only edges that ended at the front were matched, and a routed edge ends at the backend.

**Fix.** A relay to a front carries the edges that go on to the front's backend. Every question reads the fronts of what its edges are relayed to.

**Cost.** Up to two more readings where such fronts exist.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.

## admin-4: a blast radius's export hid an outage at a front or a refusing proxy

**Found by** a tester, as admin-4.

**Showed.** The export had no failed flow, and the `confirmed` list no `trouble`.

**Cause.** The search kept a caller's busiest call, and the export added only the failing rows that were relays.

**Fix.** A call keeps the trouble of its rejections, and the export has each front's row once.

**Cost.** None. Beyond the first level, a refusing proxy's counts are still only in the ranking.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.

## admin-5: a rare caller that was rejected at a front never paged

**Found by** a tester, as admin-5.

**Showed.** Between its calls the alert's rule had no series.

**Cause.** No edge counts a rejection, so `leasemap_edge_failed_flows` was 0.

**Fix.** `leasemap_edge_failing_ratio` is 1 for a caller that was rejected at a front, if all of its five or more flows in 5 minutes failed. Adding rejections to `leasemap_edge_flows` was rejected: that series counts edges, and a test holds it to them.

**Cost.** None.

**Test.** `TestARareCallerThatIsAlwaysRejectedIsFailingBetweenItsCalls` in `internal/serve/metrics`.

## admin-6: a few rejections at a front were all of a caller's calls

**Found by** a tester, as admin-6.

**Showed.** With 1% rejected, `leasemap_edge_failing_ratio` was 1.

**Cause.** A front's row has only the rejected calls, and was judged alone.

**Fix.** Its counts, and its spell, include the caller's flows that got through to the backend.

**Cost.** Rejections under 5% show only in a question about the front, or about the caller's callees. The backend's edges are read once more while a front has failures.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`. `TestFlowsThatGotThroughCountOnceInARatio` in `internal/serve/metrics`.

## admin-7: a gateway with no route that a proxy refused was not failing

**Found by** a tester, as admin-7.

**Showed.** The proxy's backend had no failing caller.

**Cause.** A proxy at which no edge stopped was skipped, and only edges showed where a proxy led.

**Fix.** A proxy that is relayed to is read too. For a gateway's own calls, the proxy's relays show where it led.

**Cost.** One more reading where a middlebox relays to a proxy, and another while such calls fail.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.

## admin-14: the manual's recipe for `recompute` after a retirement left out routes

**Found by** a tester, as admin-14.

**Showed.** Every window after the retirement differed.

**Cause.** Retiring now ends a source's `until_released` routes too, and the manual named only leases.

**Fix.** The manual says to add a route with no backend.

**Cost.** None.

**Test.** None; only the manual has changed. The tester's script passes with that step added.

## admin-15: a blast radius missed victims at fronts beyond the first level

**Found by** a tester, as admin-15.

**Showed.** A caller rejected at a dependent's front had no trouble.

**Cause.** Only the root's fronts were read.

**Fix.** Where calls are failing at a front or a proxy before a service within the radius, that service is asked about as the root is.

**Cost.** More readings and a second ranking, only then.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.

## admin-16: the runbook's remedy for `LeasemapLeaseTooLate` raised a critical alert

**Found by** a tester, as admin-16.

**Showed.** A source that stated 3 minutes less had `lease_source_behind` for good.

**Cause.** The runbook offered `--delay` and `slack` as alternatives, but a source is behind once it trails by well over the `slack`.

**Fix.** It says to raise both.

**Cost.** None.

**Test.** None; only the runbook has changed. The tester's script passes with `slack` raised too.

## admin-17: a proxy that had once been a gateway lost its refusals

**Found by** a tester, as admin-17.

**Showed.** Its backend had no failing row.

**Cause.** The role came from the lease table, in which gateway wins for good.

**Fix.** For a service that has had both roles, its latest hops decide. A first attempt read only the range's hops, and lost a second proxy that had none there; the hour before counts too.

**Cost.** One more reading for such a service.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.

## backup-11: a paused node carried out an old order

**Found by** two testers, as backup-11, history-4 and history-5.

**Showed.** `settings set retention 2h --yes` went round a paused node and succeeded. The operator set 90d again. The node woke, applied its copy, and history was deleted. `sources declare`, `sources retire` and `nodes drain` did the same.

**Cause.** The client sends a slow request to the next node too. Nothing told a log that two entries were one order, and the setting's `From` was read by the node, at the later time.

**Fix.** An order takes two steps. An entry that changes nothing gives a ticket, named by its index in the log that will apply the order. Control, each flow log and the roster keep their last 128 orders (`internal/base/once`). A copy gets the first one's outcome, refusals included. An order is refused if another on its subject came after its ticket, if its source has come back or ended since, or after 30 s. At-most-once rests on indexes alone, so a clock that is set back can't undo it.

A request without a ticket, as from curl or an earlier client, gets one from its node. The node then refuses it if its sender has gone or the node has just stalled. `override` has only that guard, since its node can reach no log.

Rejected: comparing values, since a setting may be changed and changed back. A random id alone lets through an order whose only copy is the late one.

**Cost.** One more round trip and log entry for each order. A node refuses orders without tickets for up to a minute after a pause. This release's commands can't give orders to an earlier release's cluster. A request without a ticket that is delayed in the network, on a connection that stays open, is still taken for a new order.

That is a limit, and no bug. On real nodes, such a request for 60d came after an order for 90d, took effect, and its sender was told `"was": "90d"`. It can't be told from a new order: it has the same bytes, no time and no ID, and its sender still waits for the answer. Since that sender has had no answer, it is also within its rights to take effect. Only refusing every order without a ticket would end it, and that breaks each `curl` command and client that follows 0.4.0's manual. This release's commands and Go client always send one.

**Test.** `TestALateCopyOfAnOrderChangesNothing` in `test/e2e` delivers each kind of order again. Also `internal/base/once`, and `TestANodeThatWasPausedTakesOnlyOrdersWithTickets` in `httpapi`.

## bounds-2: captures that 0.4.0 left unfinished count twice and hold finality

**Found by** a tester, as bounds-2.

**Showed.** After an upgrade, the same command counted the saved flows again, and the old sources stayed open.

**Cause.** Joining changed the IDs, and 0.4.0 left no marks.

**Fix.** See bounds-1 for captures that share nothing. If they share connections and the cluster knows every one by its own ID, they are sent one by one again. If it knows only some, the import is refused.

Left: an import that is finished so counts shared connections as 0.4.0 did. If two of its captures have the very same flows in part, it may be refused, and its sources must then be retired.

**Cost.** None beyond bounds-1.

**Test.** `TestCapturesThatWereBegunOneByOneAreFinishedSo`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## bounds-5: an export that starts at the last one's final second counts that second twice

**Found by** a tester, as bounds-5.

**Showed.** 2,100 of 2,000 calls.

**Cause.** A sample at the instant where two files meet was never believed, since a sender with a fixed port gives equal rows there.

**Fix.** It is believed unless the new file has those addresses and ports at another time too.

Left: a repeated last second whose sampled flow is of such a sender.

**Cost.** One more pass over a file that has a sample. Two true rows with equal time and ports, on either side of a cut, are refused.

**Test.** `TestAFileThatRepeatsAnothersFlowsIsRefused`, "from the last second on" and "up to the first second".

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.

## bounds-9: two logs of distinct calls were refused as repeats

**Found by** a tester, as bounds-9.

**Showed.** Two firewalls shared a steady stream of calls, and logged whole seconds and no source port. Neither log could be imported beside the other, and the message said that they would count twice.

**Cause.** Each had all four of the other's samples.

**Fix.** Two such files of one command are compared in full, over the time that they share. If each has some row more often than the other, neither is a stretch or an excerpt of the other, and both count. Otherwise, and across commands, nothing can tell. The refusal then says so, and `--distinct` lifts it. It does not lift one that a source port proves.

**Cost.** One more pass over both files, only when they look alike. Two differently filtered copies of one such log pass as distinct.

**Test.** `TestTwoLogsThatShareAStreamOfCallsBothCount`, `TestARepeatThatIsCertainIsRefusedThoughCalledDistinct`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## bounds-11: leases can't be imported while nodes are short of memory

**Found by** a tester, as bounds-11.

**Showed.** The import gave up at "ask what was imported before".

**Cause.** `/v1/imports` passed the gate of scans, which refuses while memory is short. So did the list of lease sources, which an import of terms asks for.

**Fix.** Both pass the gate of light questions.

Left: an import of leases alone still needs every flow log's leader.

**Cost.** These lists are built while memory is short.

**Test.** `TestAnImportsQuestionsAreAnsweredWhileMemoryIsShort`.

## bounds-12: a client that shut its sending side got 503

**Found by** a tester, as bounds-12.

**Showed.** Questions sent as `nc -N` and `socat` send them were refused at once as too slow, 5 times in 15.

**Cause.** Go ends a request's context at the end of its input, and that was taken for the asker having left.

**Fix.** An end within 250 ms of the request is ignored for good, and only a later one stops the question. Ignoring it for the first second only was rejected, since a slower question would still be refused.

**Left.** A client that shuts its sending side later, while its question is being read, still gets the 503. A server can't tell it from one that has left.

**Cost.** A question whose asker does leave in those 250 ms runs to its end, or to its 18 s.

**Test.** `TestAClientThatShutsItsSendingSideIsAnswered` and `TestOnlyAClientThatClosesLaterHasLeft` in `internal/serve/httpapi`. Both fail without the fix.

## bounds-15: an import that saved no flow had its grown log refused

**Found by** a tester, as bounds-15.

**Showed.** It was stopped among its lease events and given up. With one more line, the log was refused as a repeat.

**Cause.** Marks were placed before the lease events.

**Fix.** They are placed just before the flows. The check runs again first, since another import may have come while the events went.

Not taken: ignoring a mark whose sources have stored nothing, since a batch may still be on its way. So an import that was stopped after its mark must be finished with the same file.

**Cost.** An import with leases checks its flows twice.

**Test.** `TestALogMayGrowIfItsImportStoppedAmongTheLeases`, `TestAFileThatComesWhileAnImportSendsItsLeasesIsNoticed`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.

## core-9: in an even split, the side without control stayed ready

**Found by** a tester, as core-9.

**Showed.** Two of four nodes refused every lease request, and their `/readyz` was 200.

**Cause.** The fix of [history-2](api.md#history-2-behind-a-load-balancer-probes-stayed-on-a-cut-off-node) took exactly half for enough.

**Fix.** Without news of control, a node needs a majority.

**Cost.** None.

**Test.** `TestANodeIsCutOffInAnEvenSplitOrIfNobodyHearsIt` in `internal/serve/httpapi`.

## core-11: a node that heard its peers but could not reach them stayed ready

**Found by** a tester, as core-11.

**Showed.** It gave 503 to every batch, and 200 to `/readyz`.

**Cause.** The fix of [history-2](api.md#history-2-behind-a-load-balancer-probes-stayed-on-a-cut-off-node) went only by what the node hears.

**Fix.** A node that the roster has as silent is cut off too.

**Cost.** A node that only the roster's leader can't hear sends its clients away.

**Test.** `TestANodeIsCutOffInAnEvenSplitOrIfNobodyHearsIt` in `internal/serve/httpapi`.

## history-2: behind a load balancer, probes stayed on a cut-off node

**Found by** a tester, as history-2.

**Showed.** One node of three was cut off from its peers, and the balancer still reached it. Its probes stored nothing for the whole cut, were passed over as silent, and their backlog was late.

**Cause.** `/readyz` stayed 200 for the life of the process. The node's refusals came in time, so the client kept its connection, and it had no other address to try.

**Fix.** A node that reaches under half of the members, and has had no news of the control log for 5 s, fails `/readyz`. It ends its streams, again at doubling intervals up to a minute, and closes each HTTP connection after its answer. Both conditions are needed: with the first alone, three sound nodes among four dead members would all be unready, and with the second alone so would every node of a cluster that has stalled.

Reconnecting in the client was considered and not built. A balancer that picks the fewest connections sends it straight back, and it would do nothing for other programs.

**Cost.** A node can't tell its own isolation from the death of the rest. With two nodes of three down, a balancer that follows `/readyz` has no node to ask for stale answers; the survivor still gives them at its own address. Kubernetes may also evict that pod.

**Test.** `TestACutOffNodeSendsItsClientsAway` in `internal/serve/httpapi`.

## history-7: a node that resumed gave an old answer as current

**Found by** a tester, as history-7.

**Showed.** After a pause of 7 s, a question got an answer from before the pause, with `stale: false`.

**Cause.** A request joined an identical computation under way, however long ago that had begun.

**Fix.** An answer is shared only with requests that came within 200 ms of its start. Later ones wait for it to end, and then share the next.

**Cost.** A repeat of a question that takes over 200 ms may wait for two computations in place of one.

**Test.** `TestAnAnswerThatBeganLongBeforeAQuestionIsNotGivenToIt` in `internal/serve/httpapi`. Without the fix, questions asked 6 and 7 s later get the first answer.

## holds-1: one sender that stalled in its bodies stopped finality

**Found by** a tester, as holds-1.

**Showed.** `final_before` stood for 70 s, with a false `ingest_refusing`. It came with the fix of [core-7](leases.md#core-7-refusals-for-body-memory-counted-as-no-outage).

**Cause.** Every 429 for a body was reported as crowding, and a slow body gets one too.

**Fix.** Only a want of room is reported.

**Cost.** None.

**Test.** `TestABodyThatStallsIsNoCrowding` in `internal/serve/httpapi`, which fails without the fix.

## limits-4: the history of one busy address killed the node that was asked

**Found by** a tester, as limits-4.

**Showed.** 64 clients asked for a day of an address that had 43,200 tenants. The node passed its 1 GiB.

**Cause.** `/v1/whois/history` always took the light gate, which runs 64 at once and never looks at memory, and its answer had no bound.

**Fix.** A range over an hour, the default included, is a heavy question. An answer with over 100,000 holders in a network is refused with 400.

**Cost.** Such questions wait their turn, and get 429 while memory is short. The address's events are still read before that refusal.

**Tests.** `TestALongHistoryIsAHeavyQuestion` and `TestAHistoryOfTooManyHoldersIsRefused` in `internal/serve/httpapi`.

## limits-5: another site's page could start admin requests on a loopback cluster

**Found by** a tester, as limits-5.

**Showed.** A page that navigated to `/debug/pprof/profile` started a profile.

**Cause.** Every link was let through, whatever its path.

**Fix.** Links to routes that need the admin token are refused.

**Cost.** None.

**Test.** `TestOtherSitesPagesCannotUseALoopbackCluster` in `internal/serve/httpapi`, whose new case fails without the fix.

## moves-5: a resumed machine still called old data fresh

**Found by** a tester, as moves-5.

**Showed.** A scrape of `/metrics/edges` as a suspended node resumed got `leasemap_watch_up 1` with data 70 s old. When two nodes of five resumed together, a right batch was refused as `future_time`.

**Cause.** Scrapes did not confirm the clock. And one voter's answer confirmed it, though that voter had been suspended too.

**Fix.** Scrapes confirm the clock as questions do. That takes most of the roster's voters, the node itself included if it is one.

**Cost.** A question waits for most voters' answers in place of the first. A node that reaches only a minority of them marks its answers stale.

**A limit.** If most voters' wall clocks stay behind after they resume, so does the cluster's, which is their median. With two real nodes of three 70 s behind, all three called answers that old fresh, and refused right batches as `future_time`. The promise is that one wrong clock changes nothing. Two that agree look just like one that is ahead, and when all are suspended nothing differs at all. If the machines set their wall clocks as they resume, the first confirmation gives the right time, however many were suspended.

**Tests.** `TestAScrapeWaitsForTheClockToBeConfirmed` in `internal/serve/httpapi`, and `TestAVoterThatWasSuspendedTooDoesNotConfirmTheClock` and `TestNodesThatResumeTogetherGoByTheirWallClocks` in `internal/cluster/replica`.

## record2-5: a node whose links pass only small packets stays ready and stores nothing

**Found by** a tester, as record2-5.

**Showed.** A balancer kept a probe on it, and 77 of 89 batches were late.

**Cause.** A node that heard most of its peers was ready.

**Fix.** It must also have applied some of the control log lately, unless the cluster is dormant. Otherwise it fails `/readyz` and sheds its streams, as one that is cut off does. A sender that has only that node's address is still passed over.

**Cost.** If control stands still for 25 s on all nodes, all fail `/readyz`.

**Test.** `TestANodeThatHearsTheOthersAndStoresNothingIsNotReady`.

## record2-8: a node whose disk hangs stays ready while it refuses every batch

**Found by** a tester, as record2-8.

**Showed.** A balancer kept a probe on it, and 72 of 103 batches were late.

**Cause.** A node that heard most of its peers was ready.

**Fix.** It must also have applied some of the control log lately, unless the cluster is dormant. Otherwise it fails `/readyz` and sheds its streams, as one that is cut off does.

**The rest.** A probe that had only that node's address was still passed over: 71 of 98 batches were late, and none if the node was paused. Closing waits for the probes of a silent node, and this one still answered its peers.

A node whose news of control is 10 s old now tells the roster, and counts as absent. It goes on passing batches on for `future-limit` and `slack`, and may begin to refuse any probe in that time, so each count until 15 s after that takes it for a node that has just gone. From then on it refuses heartbeats too, since an advance would end their sender's grace. With that no batch was late.

**Rejected.** Counting every slow node as absent: its probes' next advance ends their grace before the refusals begin. Reporting each refusal as an outage: one sender that keeps trying the node would stop finality for as long as the disk hangs.

**Cost.** If control stands still for 25 s on all nodes, all fail `/readyz`. A probe that stops for good within about 3 minutes of the hang's start holds finality while the hang lasts, for up to an hour, as one that stops when a node dies does. The roster's `Trouble` has a new field.

**Tests.** `TestANodeThatHearsTheOthersAndStoresNothingIsNotReady`. In `test/finality`, `TestAProbeThatKnowsOnlyANodeWhoseDiskHangsIsAwaited` fails without the fix, and `TestAProbeThatStopsLongAfterADiskHasHungIsPassedOver` bounds the cost.

## upgrade-3: `/readyz` stayed 200 on a removed node

**Found by** a tester, as upgrade-3.

**Showed.** After `nodes remove`, the node refused every write and answered with no rows, while `/readyz` was 200 and `leasemap_ready` 1.

**Cause.** Having caught up was remembered for the life of the process.

**Fix.** It is forgotten whenever the node is not a running member. So a node that gives up its store is also unready until its new copies are current.

**Cost.** None.

**Test.** `TestANodeThatIsNoLongerAMemberIsNotReady` in `internal/serve/httpapi`.
