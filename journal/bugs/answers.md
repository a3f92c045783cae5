# Bugs in answers

## admin-10: a stopped proxy's steady caller was new

**Found by** a tester, as admin-10.

**Showed.** Only if the proxy stopped within the range.

**Cause.** The rule wanted no relay in the whole range.

**Fix.** It wants none since the caller's edges came to end at the proxy, and the caller's rate includes its flows through it.

**Cost.** None.

**Test.** `TestASteadyCallerIsNotNewWhereverInTheRangeItsProxyStopped` in `internal/query`.

## admin-13: status forecast full disks while nothing held settling

**Found by** a tester, as admin-13.

**Showed.** After an import, with every lease source ended, status said how long the disks would last unless leases caught up, and the critical alert could fire.

**Cause.** `no_lease_source` was taken for a hold, but settling follows the flows once all sources have stopped.

**Fix.** Only a cluster that has never had a lease source is held by having none.

**Cost.** None.

**Test.** `TestStatusSaysHowLongTheDisksLastWhileALeaseSourceIsDown` in `internal/query`.

## answers-1: a late caller was missing with no warning

**Found by** a tester, as answers-1.

**Showed.** Late flows through a gateway, into a gateway that relays to the callee, or further out in a blast radius, gave no row and no `late_flows`.

**Cause.** Only late rows that ended at the callee were kept.

**Fix.** Late rows through the callee are listed. Those that stopped at a middlebox on the way, or that call into a blast radius, raise the warning.

**Cost.** Reading a middlebox's stops now reads its late rows too.

**Test.** `TestNoAnswerLacksALateCallerInSilence` in `test/e2e`, which fails without the fix. The shard's model test has the new lists.

## answers-2: the blast radius of a service that a gateway calls was empty

**Found by** a tester, as answers-2.

**Showed.** `blast auth` and `changes auth` had no word of the gateway that had begun to call it.

**Cause.** A relay counted only through the callers that stopped at its middlebox.

**Fix.** A gateway's relay that no edge goes on by is its own call. A blast radius lists the gateway, and its callers as possible; a comparison counts the pair if it is the gateway's own in both ranges.

**Cost.** A gateway with no routes is now in the radius of each of its backends.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.

## answers-3: callers behind a failing relay were hit only if it was the last

**Found by** a tester, as answers-3.

**Showed.** With `web -> gw -> proxy -> checkout` and a dead proxy, `checkout` showed no trouble.

**Cause.** A question about all callers read only the relays into its callee, and the blast radius had a search of its own.

**Fix.** Every view finds its failures with `findFailures`, which reads each relay on its edges.

**Cost.** One more reading for a callee behind a chain.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.

## answers-4: a pattern left out the callers that were rejected at a front

**Found by** a tester, as answers-4.

**Showed.** `shop/*` lacked the failing caller that `shop/checkout` had.

**Cause.** Fronts were looked up only for one callee.

**Fix.** They are looked up for each service that is asked about.

**Cost.** A lookup for each member of a pattern.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.

## answers-5: `explain` sampled another edge's flows

**Found by** a tester, as answers-5.

**Showed.** After a rollback, an edge of 3 flows was broken down "over 63 of 63".

**Cause.** A hop was taken to lead to the edge in all windows from its first to its last, and the excess was hidden by raising `edge_flows`.

**Fix.** Only the windows in which it led there are sampled. A long range is read in pieces of 32 windows, if the hop has flows that went elsewhere. `edge_flows` is never raised in a final range.

**Cost.** Up to 65 more readings. A hop that also led elsewhere is sampled only over its last 5 hours, and the breakdown then gives both counts.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.

## answers-6: a pattern called a gateway's busy caller quiet

**Found by** a tester, as answers-6.

**Showed.** After a route had moved, `edge-*` listed a caller as quiet that `edge-gw` listed as confirmed.

**Cause.** A group's sightings were judged by the edge's last callee.

**Fix.** A sighting stays only if some member on its path has no edge from that caller.

**Cost.** None.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix. The shard's model test has the rule too.

## answers-7: unfiltered `changes` gave a late `last_failed`

**Found by** a tester, as answers-7.

**Showed.** It was 30 s late in a range of 4 hours.

**Cause.** The whole graph has no last failure, so it came from a coarse series.

**Fix.** The listed pairs are read again as edges.

**Cost.** One more reading, for ranges over 5 minutes.

**Test.** `TestTheLastFailureOfALongComparisonIsExact` in `internal/query`, which fails without the fix.

## answers-8: a front's failures were charged to a former backend

**Found by** a tester, as answers-8.

**Showed.** `blue` had a failing caller two minutes after the route had left it.

**Cause.** A route that held at any time in the range counted for all of it.

**Fix.** A front is read only in the whole windows in which its route held.

**Cost.** One reading for each such stretch. The window in which a route changes is listed only at the front itself.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.

## answers-9: `export` left out the callers that were rejected at a front

**Found by** a tester, as answers-9.

**Showed.** The CSV had no row for a caller that `callers` listed as failing.

**Cause.** Those rows are only under `failing`, which the export ignored.

**Fix.** They are written with the kind `front`.

**Cost.** A new value of `kind`.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.

## answers-10: the breakdown of calls into a middlebox left out those that passed through

**Found by** a tester, as answers-10.

**Showed.** It was "1 of 1" where the edges had 181 flows.

**Cause.** If any edge ended at the middlebox, only such edges' hops were read.

**Fix.** A shard's `Sources` has the hops that pass through too.

**Cost.** None.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.

## answers-11: a gateway's ghost was labelled as real

**Found by** a tester, as answers-11.

**Showed.** A relay that a late lease would remove was `provisional`, with no `?`.

**Cause.** Relays had no `confirmed`.

**Fix.** They have it, and the commands, exports and page show it.

**Cost.** One more field in the API.

**Test.** `TestARelayIsConfirmedAsAnEdgeIs` in `internal/query`. `TestThePageNamesTheRightParty` in `internal/serve/web` shows it in a browser. That fails without the fix.

## bounds-7: a comparison said that a busy caller had vanished, and nothing else

**Found by** a tester, as bounds-7.

**Showed.** A proxy gained a second callee, and its caller's calls rose from 60 to 1,200. The caller's only change was a vanished edge.

**Cause.** The fix of [web-6](web.md#web-6-pages-misled-in-smaller-ways) dropped the new pair of any old caller of a proxy, in any comparison, at any rate, and whether or not the proxy still relayed.

**Fix.** The pair is dropped only among the callers of that one proxy, if it relayed nothing in the range, and the caller's rate into it has not changed sharply. All other comparisons list both pairs, as 0.4.0 did.

**Cost.** A comparison of a proxy's callers reads the shards once more.

**Test.** `TestAComparisonShowsWhereAProxysCallersWent` in `internal/query`, which fails without the fix.

## bounds-14: a change between final ranges was blamed on late leases

**Found by** a tester, as bounds-14.

**Showed.** A fall from 60 flows to 20 was headed "late leases could still undo these", and lacked `in_settled`, though every window was final.

**Cause.** The fix of [old-12](answers.md#old-12-chance-doublings-were-sure-changes) made chance a second cause of doubt. The texts still named one, and the test for chance also decided `in_settled`.

**Fix.** The command, the map and the docs name both causes. `in_settled` again says only whether the settled windows show the change.

**Cost.** None.

**Test.** `TestADoublingThatChanceCouldGiveIsNotSure` in `internal/query`, which now wants `in_settled`, and the comparison's text in `internal/tools/report`. Both fail without the fix.

## failing-recovered: a proxy's refusals were not listed once it had recovered

**Found by** the fault test, as `failing-listed`, in a run of `full-disk` and `full-disks`.

**Showed.** A proxy relayed nothing in one window, and went on in the next. An answer about its backend listed the refused calls for the first window alone, and not for both.

**Cause.** The failures are meant for the service that the proxy led to last before them. Shards send no earlier sighting of a pair that has an edge in the range, and that edge began after the failures. The tests' stand-in for a shard did send them.

**Fix.** In that case the time up to the failure is read by itself, as it is for a proxy with several backends. The stand-in now leaves out what a shard does.

**Cost.** One more reading in such answers.

**Test.** `TestAProxysRefusalsAreListedThoughItLeadsOnLaterInTheRange` in `internal/query`.

## fronts-1: a deep victim at a front or proxy is not marked until its first failure has settled

**Found by** a tester, as fronts-1.

**Showed.** Wrong answer, a false all-clear (A14, A18, the changelog's "at every depth"); an ordinary cascade. db dies, and web has been rejected at api's front for 60 s. Leases trail by 90 s. web is `failing` in api's radius and has no trouble in db's. So the fix of admin-15 is absent for as long as leases trail (95 s with the Kubernetes source). The same with `MODE=gateway` and `MODE=proxy` (one run each); `MODE=direct`, failures at api's own address, passes with the same lag. 7dcf193 and 0.4.0 too. Control: all settled.

**Cause.** `blast.suspects` (query/rejected.go) goes by `b.troubles`, which has only confirmed pairs, and web > api.svc is a new pair that only `vouch` confirms, later.

**Fix.** Suspects are taken from every call with recent failures, confirmed or not. Only those that the backend's edges then confirm are marked.

**Cost.** A ghost's failures at a front or a proxy cost a blast radius a few more readings.

**Test.** `TestRejectionsInOpenWindowsAreConfirmedInEveryView` and `TestARejectedRelayIsListedOnce` in `internal/query`.

## fronts-2: in open windows, a steady caller's rejections are a possible ghost's in other views

**Found by** a tester, as fronts-2.

**Showed.** Wrong answer, a false all-clear (A13, A15, M2); an ordinary fault. With the same lag, `callee=shop/api` has web failing now. `caller=web`, the whole graph and `callee=shop/*` have `total_ongoing` 0. The blast radius of `shop/*` has web well, and `/metrics/edges?callee=shop/*` has no ratio, so a watch on a namespace pages late. 7dcf193 too. 0.4.0 does not confirm it even for the backend (the script exits 2). Control: all settled.

**Cause.** `frontsOnTheWay` (query/fronts.go) takes no fronts without a callee, and drops those that are asked about, so `vouch` never sees the rows.

**Fix.** A question's own rows that end at a front are vouched for and judged as the backend's question does it (query/judge.go), and the result takes their place. The lease table now knows each front's backends.

**Cost.** Up to three more readings while such a row has failures. Such rows have `front` in every view. A machine is found only from its backend, so a node port's rows in the whole graph or among a caller's callees may still be judged alone.

**Test.** `TestRejectionsInOpenWindowsAreConfirmedInEveryView` in `internal/query`.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).

## fronts-3: failures that are split between a service and its fronts are not listed (new)

**Found by** a tester, as fronts-3.

**Showed.** Wrong answer, a false all-clear (A13); an ordinary partial fault. 12% of web's calls fail, a third each at checkout and two fronts; or, with `MODE=two`, 8% at checkout and one front. No row, no trouble, no ratio. 7dcf193 and 0.4.0 list the front's rows. Control: all fail at one front.

**Cause.** `judge` (query/fronts.go) adds the caller's good flows to each row, leaves out its other failures, and tests each against 5% alone.

**Fix.** A caller's calls at a backend and at all its fronts are judged by their sum (query/judge.go). If that is failing, each place with failures has a row, with its own counts, so no failure is counted twice.

**Cost.** A row may be listed, and `ongoing`, with under 5% of its own flows failed. A front's row of which under 5% failed even without the calls that got through is left out of the sum.

**Test.** `TestFailuresAtAServiceAndItsFrontsAreJudgedByTheirSum` in `internal/query`, and `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.

## fronts-4: over 64 new fronts behind a gateway make the whole graph partial (new)

**Found by** a tester, as fronts-4.

**Showed.** Broken promise (A8, R5: a healthy cluster); plain use in a large fleet and a range of over 11 minutes. 100 services got their fronts in different windows of 20 minutes, and each rejected one relay. The whole graph, `changes`, `caller=web`, `callee=gw` and gw's blast radius are `partial`, "callers may be missing". Not in 7dcf193 or 0.4.0. Control: the routes are older than the range.

**Cause.** `frontsOnTheWay` now takes the fronts of all that is relayed to, and `readFronts` misses beyond `maxPieces` stretches, however small the failures.

**Fix.** The reading of the whole range is used for a front unless some row failed both inside and outside the windows of its routes. Fronts that are asked about are always read whole.

**Cost.** Over 64 fronts that failed both before and after their routes changed, each in another window, still make the answer `partial`.

**Test.** `TestManyNewFrontsWithRejectionsLeaveAnAnswerWhole` in `internal/query`.

**Since 0.5.0** [rejected calls have targets](../targets-of-rejected-calls.md). The fix and the tests above describe the code before that.

## fronts-5: a relay that is rejected at a front is listed twice (new)

**Found by** a tester, as fronts-5.

**Showed.** Wrong answer; an ordinary fault, with open windows. The whole graph has gw > api.svc with the same 60 failures as confirmed and again as unconfirmed. So has a pattern that matches the front. Not in 7dcf193 or 0.4.0. Control: all settled.

**Cause.** `withFronts` (query/failing.go) merges rows only if `Confirmed` is equal, and only one has been vouched for.

**Fix.** A row that was judged at a front takes the place of the question's own, whether or not that was confirmed, unless it is milder, as in [fronts-2](answers.md#fronts-2-in-open-windows-a-steady-callers-rejections-are-a-possible-ghosts-in-other-views).

**Cost.** None.

**Test.** `TestARejectedRelayIsListedOnce` in `internal/query`.

## fronts-6: a healthy backend's calls hide a dead one's rejections at a shared front (partly new)

**Found by** a tester, as fronts-6.

**Showed.** Wrong answer, a false all-clear (A15); needs one front with a backend for each port, which takes routes by hand. All calls to orders are rejected, and web calls search 25 times as often. `callee=shop/orders` lists it; `shop/*`, its metrics and db's radius don't. 7dcf193 listed it for the pattern, and lacked the radius; 0.4.0 lacks both. Control: a front each.

**Cause.** `judge` adds the flows to all of `f.next`.

**Fix.** Each port is judged apart, with the backends that share it. Raw flows say on which ports the caller failed. Where they can't, the row is judged for every port, with `samples_missing`. Going by readiness was rejected: a backend that is scaled to zero would take a live one's rejections.

**Cost.** A search of raw flows while calls fail at a front whose ports lead to different services. A row's counts are of all ports, and one that is failing now goes by the ports of its last 30 s.

**Test.** `TestEachPortOfASharedFrontIsJudgedApart` in `internal/query`.

## fronts-7: at such a front, a healthy backend's callers are hit (new)

**Found by** a tester, as fronts-7.

**Showed.** Wrong answer (A14). The gateway's relays are rejected only on orders' port, and orders is unready. app, all of whose calls reach search, is `hit`, and has `leasemap_edge_hit`. 7dcf193 and 0.4.0 list the row for search, but hit nobody. Control: a front each.

**Cause.** `findBehind` takes the edges to every backend; ports and readiness are looked at only for machines.

**Fix.** A rejected relay carries only the edges to the backends of the ports on which it failed, as in [fronts-6](answers.md#fronts-6-a-healthy-backends-calls-hide-a-dead-ones-rejections-at-a-shared-front-partly-new).

**Cost.** Where raw flows are gone or can't all be read, the other ports' callers are still hit, with `samples_missing`.

**Test.** `TestARelayAtASharedFrontHitsOnlyTheCallersOfItsPort` in `internal/query`.

**Since 0.5.0** [rejected calls have targets](../targets-of-rejected-calls.md). The fix and the tests above describe the code before that.

## fronts-8: calls through a gateway whose relays fail count as having got through (new)

**Found by** a tester, as fronts-8.

**Showed.** Wrong answer, small. checkout is dead. web's direct calls are all rejected, but it calls the gateway 25 times as often, so its row and ratio go; it is only `hit`. 7dcf193 and 0.4.0 list it. Control: another service calls the gateway.

**Cause.** `judge` counts edges with a `via` as served.

**Fix.** Only calls that reached the backend by the same middleboxes count as having got through. In a blast radius, a caller that is both rejected and hit is `failing`.

**Cost.** None.

**Test.** `TestOnlyCallsThatWentTheSameWayGotThrough` in `internal/query`.

## fronts-10: calls rejected at a gateway's front are listed only for the gateway

**Found by** a tester, as fronts-10.

**Showed.** Wrong answer, a false all-clear; documented in answers.md; an ordinary fault. The gateway has one route, and the backend's answer, radius and metrics show no victim. 7dcf193 and 0.4.0 too. Control: they fail at the gateway's address.

**Cause.** `findInFront` follows only proxies.

**Fix.** The front's route names the gateway's port, so the call is followed on by that port's route in the window of its last failure, as one that fails at the gateway's own address is.

**Cost.** One more reading for a service behind a gateway that has a front, and the gateway's edges while that has failures. The row stays the gateway's alone if the port has no route, or if the front's ports lead to different services and no raw flow shows which failed.

**Test.** `TestRejectionsAtAGatewaysFrontFollowTheRouteOfTheirPort` in `internal/query`, and `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.

## fronts-11: 1% of calls rejected at a front is 100% in other views

**Found by** a tester, as fronts-11.

**Showed.** Wrong answer (A13); an ordinary fault. So for the front, the caller's callees and the whole graph, and also for a pattern that matches the front, whose `leasemap_edge_failing_ratio` is 1 and would page. 7dcf193 and 0.4.0 too. Control: they fail at the backend.

**Cause.** as fronts-2, these rows never reach `judge`.

**Tried and undone.** The verdict of the backend's question took the place of a question's own row, and removed it if under 5% had failed. That hid real outages ([verdicts-6](answers.md#verdicts-6-calls-that-all-failed-were-in-no-row-of-the-whole-graph), [verdicts-11](answers.md#verdicts-11-a-service-with-a-route-and-no-role-lost-its-own-failures)): counts don't show that all which failed at a front was meant for its backend, and asking raw flows about every stray is too slow ([verdicts-2](answers.md#verdicts-2-two-stray-rejections-made-metricsedges-time-out)). A false all-clear is worse than this.

**Considered, not built.** A question could drop its own row where a whole search of raw flows shows all its failures on routed ports. That is a search for every stray, and the present ones are already too slow ([rulings-7](answers.md#rulings-7-two-stray-rejections-still-make-metricsedges-time-out)) and can be wrongly taken as whole ([rulings-8](answers.md#rulings-8-when-older-raw-flows-are-gone-one-stray-moves-an-outage-to-another-backend)).

**Open.** The backend's own answers, radius and metrics are right. From 5% on, all views have the same row.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).

## fronts-12: `export --blast` lacks a refusing proxy's failed counts beyond the first level

**Found by** a tester, as fronts-12.

**Showed.** Wrong answer (U12); an ordinary fault. web is `failing` in the radius, and exported with 0 failed of 60. 7dcf193 and 0.4.0 too. Control: the first level.

**Cause.** `blast.search` keeps the busier call, and `BlastGraph` has only the root's failing rows.

**Fix.** Beyond the first level, a dependent's call adds the flows that were rejected in front of its callee to its own.

**Cost.** They are exported as part of the `edge` row, which does not name the proxy.

**Test.** `TestADeepCallCountsAProxysRefusals` in `internal/query`.

## old-4: reading the whole graph in a redeploy held up live flows

**Found by** a reading of the journal, as old-4.

**Showed.** At 5M flows a second on 4-core nodes of 4 GiB, a read of 1.5M edges took a node to 2.9 GiB, leads moved, and new edges took over 70 s. That load could not be run again. The runs below are `leasemap bench --scenario gateway --rate 500000 --pin 1 --queries 50 --duration 150s`, with readers that ask for `/v1/edges?limit=0` again and again. The graph reaches about 700,000 edges. Each was run once, on a machine that others shared.

| Build | Memory cap | Readers | Batches refused | New edges, p99 and worst | Reads answered; refused |
|---|---|---|---|---|---|
| Before | None | 1 | 0 | 0.9 s, 1.5 s | Nearly all answered |
| Before | 1,300 MiB | 1 | 0 | 0.7 s, 1.0 s | Nearly all answered |
| Before | 1,000 MiB | 6 | **6,255** | 1.4 s, **5.5 s** | 260; 76 |
| With a bound | 1,000 MiB | 6 | 0 | 0.8 s, 1.0 s | About 30; 850 |
| Memory measured again after each refusal | 1,000 MiB | 6 | 0 | 2.4 s, 3.4 s | 130; 472 |
| The same, beside builds and tests on its cores | None | 1 | 57 | 4.4 s, 7.2 s | Not counted |
| As fixed: at most once in 5 s | 1,000 MiB | 6 | 0 | 0.9 s, 1.1 s | 137; 669 |
| As fixed | None | 1 | 0 | 0.7 s, 0.9 s | Not counted |

So a milder form shows once memory is tight. No run came near 70 s. Every run's final windows were exact.

**Cause.** In these runs, a read that began with memory to spare took the node past seven eighths of its limit, where ingest refuses. That the same happened at the full load is likely from its figures, and is not shown.

**Fix.** That of [old-5](answers.md#old-5-one-large-answer-killed-a-node): a question may take only the memory that is spare below that line.

**Left.** One run at the full load on one machine held new edges for 7.8 s, where the limit is 5. Heavy questions do not give way to ingest for CPU, beyond their share of the cores.

**Cost.** With the cap of 1,000 MiB, most whole reads are refused during the redeploy, as was 1 of 17 blast radii. One of the bench's 6,500 questions about one service failed, and its reason was not kept.

**Test.** `TestAnAnswerThatDoesNotFitInMemoryIsRefused` in `internal/query`, which fails without the fix.

## old-5: one large answer killed a node

**Found by** a reading of the journal, as old-5.

**Showed.** A node with 768 MiB was asked for all of 2.25 million edges, and was killed.

**Cause.** Memory was checked only before a question began. Nothing bounded its rows or its time, and it went on after its asker had left.

**Fix.** Each question has a turn, with the memory that is spare below seven eighths of the limit, and 18 s. Shards stop adding rows at the turn's bound, or when all who asked have left, and keep no digest of such a reading. The asker charges each part to a count that all turns share. A turn that is over gets 429 or 503, never a shorter answer. A shard that reads for another node also keeps to its own memory, and to 10 s. The memory in use is known only as of the last collection, and includes pools, so refusals were at first followed by more refusals. A refusal now has it measured again, at most once in 5 s.

**Left.** A reading that questions share, of the whole graph or of a middlebox, keeps its bounds but outlasts its asker. So does one on another node. `/v1/services` and `/v1/whois` read no shard, and have no turn.

**Cost.** The bytes for a row are cautious, so some answers that would have fitted are refused: see [old-4](answers.md#old-4-reading-the-whole-graph-in-a-redeploy-held-up-live-flows). A question and a part each have one more field.

**Test.** `TestAnAnswerThatDoesNotFitInMemoryIsRefused` and `TestAQuestionStopsReadingWhenItsAskerLeavesOrItsTimeIsUp` in `internal/query`, `TestAReadingGivesUpAtItsBoundsAndLeavesNoWrongDigest` in `internal/count/shard`, and `TestAnAnswerIsAbandonedOnceAllWhoAskedHaveLeft` in `internal/serve/httpapi`. Each fails without the fix.

## old-12: chance doublings were sure changes

**Found by** a reading of the journal, as old-12.

**Showed.** Among 2,000 pairs that called at random at one steady rate, some were listed as sure changes.

**Cause.** Twice the rate and 20 flows were enough, and chance gives that to many small pairs.

**Fix.** A sure rise or fall must also pass a G-test at five standard deviations. The others are still listed, as doubtful.

**Later.** [Bursts](../chance-and-the-usual-rate.md#bursts) no longer pass it.

**Cost.** A true doubling is sure only from about 75 flows to 150.

**Test.** `TestADoublingThatChanceCouldGiveIsNotSure` in `internal/query`, which fails without the fix.

## record2-3, its last point: status did not name the hold for a partition

**Found by** a tester, as part of record2-3.

**Showed.** With a drained node's machine off, finality stood for 5 minutes. Status said "Healthy", and listed only sources that were current.

**Cause.** The hold is for probes that the cluster does not know, so no source stands for it.

**Fix.** While it keeps windows open, a flow log reports it as a trouble, with the nodes whose machines can't be reached.

**Cost.** None.

**Test.** `TestStatusNamesTheHoldForAPartitionWhileItKeepsWindowsOpen` in `internal/ingest/flowlog`. It fails without the fix.

## rulings-1: one stray rejection of a pooling load balancer was a total outage

**Found by** a tester, as rulings-1. It came with the fixes of [fronts-2](answers.md#fronts-2-in-open-windows-a-steady-callers-rejections-are-a-possible-ghosts-in-other-views) and [verdicts-6](answers.md#verdicts-6-calls-that-all-failed-were-in-no-row-of-the-whole-graph); 5e27ad3 does not have it.

**Showed.** A false page (A13, M2). One of lb's 1,500 relays was rejected at gw's front, and orders had a ratio of 1.

**Cause.** The flows of the edges to other backends were taken from the relay's. Edges count first hops, which outnumber pooled relays, so nothing was left.

**Fix.** Hops into a gateway have a port. The good flows to the ports that lead elsewhere are taken instead. Scaling by the edges' share would have been an estimate.

**Cost.** Two readings of hops, if a relay failed at a gateway's front.

**Test.** `TestPooledRelaysToTheSamePortGotThrough` in `internal/query`.

## rulings-2: behind two gateways, ports were not judged apart

**Found by** a tester, as rulings-2.

**Showed.** A false hit, or a false all-clear (A15, B1). Only orders' port rejected. search's caller was hit, or the calls to search hid orders' outage.

**Cause.** `target.takes` looked only at the first service past the first gateway.

**Fix.** An edge must follow the whole chain of routes, as far as it goes.

**Cost.** None.

**Test.** `TestPortsAreJudgedApartBehindTwoGateways` in `internal/query`.

## rulings-3: a later outage at another port of a front hides an earlier one

**Found by** a tester, as rulings-3.

**Showed.** A false all-clear about the past. 120 calls for orders were rejected at port 80, and later 10 at port 81 or at one with no route. orders has no row.

**Cause.** With five recent failures, raw flows are searched only for the last 30 s, and the whole row goes to the ports found there.

**Fix.** None was tried, for want of time. It needs a second search of the earlier windows and a row cut in time. That search would add to [rulings-7](answers.md#rulings-7-two-stray-rejections-still-make-metricsedges-time-out).

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).

## rulings-4: one old stray hid a present outage at a gateway's front

**Found by** a tester, as rulings-4.

**Showed.** A false all-clear. One call was rejected, gw's route moved to green, and then all were. green had no row.

**Cause.** A row was not followed if the route differed between its first and last failures ([verdicts-10](answers.md#verdicts-10-rejections-at-a-gateways-front-followed-the-wrong-route)).

**Fix.** A gateway's front is read only in the windows in which its route led to the callee, so each backend has the failures of its own time.

**Open.** By the code, the row is still only the gateway's if the front is read throughout: the question is about both backends (a pattern, or the deeper levels of a radius), or another port of the front bears on it all the time.

**Test.** `TestRejectionsAreNotFollowedByARouteThatTheyDidNotTake` in `internal/query`.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).

## rulings-5: 1% rejected on each of many ports reads as an outage

**Found by** a tester, as rulings-5.

**Showed.** A false page. gw's front rejects 1% of web's calls on each of 8 ports, and gw and its backends are failing at 7%.

**Cause.** A row has the failures of all ports, and is judged with the good calls of one.

**Fix.** None was tried, for want of time. Judging it with all ports' calls would let a busy port hide a quiet one's outage. It needs the search of raw flows to count failures by port.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).

## rulings-6: a blast radius counts calls to a gateway's other backends

**Found by** a tester, as rulings-6.

**Showed.** Wrong counts. gw's front rejects web's calls for orders and for search, and both radii give web 660 failed of 900, though 2,400 got through to orders.

**Cause.** By the code, as [rulings-5](answers.md#rulings-5-1-rejected-on-each-of-many-ports-reads-as-an-outage): one row, that of the worst port, stands for all.

**Fix.** None was tried, for want of time.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).

## rulings-7: two stray rejections still make `/metrics/edges` time out

**Found by** a tester, as rulings-7. It is what is left of [verdicts-2](answers.md#verdicts-2-two-stray-rejections-made-metricsedges-time-out); 5e27ad3 does not have it.

**Showed.** A missed page (M2). Beside 110M raw flows, each question about a gateway's 40 backends takes 1.2 s. The scrape takes 7 s, and has `watch_up 0` for 33 of 41.

**Cause.** `searchPorts` keeps only whole searches, so every question repeats one that runs out of time. And the first verdict suspects any caller that lacks good calls to one of the backends.

**Fix.** None was tried, for want of time. The tester proposes to search only the windows that have failures, to keep cut searches, and to share those in flight.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).

## rulings-8: when older raw flows are gone, one stray moves an outage to another backend

**Found by** a tester, as rulings-8. It came with the fixes of [fronts-2](answers.md#fronts-2-in-open-windows-a-steady-callers-rejections-are-a-possible-ghosts-in-other-views) and [verdicts-6](answers.md#verdicts-6-calls-that-all-failed-were-in-no-row-of-the-whole-graph); 5e27ad3 does not have it.

**Showed.** A false all-clear. 120 calls for orders were rejected at port 80. After a restore one fails at port 81. search has all 121, with no `samples_missing`.

**Cause.** A search counts as whole unless it is `Truncated`, which deleted raw flows don't set.

**Fix.** None was tried, for want of time. A search should be whole only if raw flows reach back to the first failure.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).

## tally-4: during a partition, answers left out a new probe's callers with no warning

**Found by** a tester, as tally-4.

**Showed.** Status said that finality waited for probes beyond a partition. An answer about the same time had no edges and no warning.

**Cause.** The hold reached only the watermarks and status.

**Fix.** A log reports where the hold begins, and a range that reaches past that gets `sources_behind`.

**Cost.** The loss of a node's machine puts that warning on live answers for up to `outage-pause`. After that there is none, which is [history-3](ingest.md#history-3-a-probe-that-was-refused-on-the-minority-side-of-a-partition-lost-its-backlog).

**Test.** `TestWhateverCouldHideACallerIsWarnedOf` in `internal/query`, and `TestTheHoldForAPartitionOutlastsTheRebuildingOfItsNode` in `internal/ingest/flowlog`.

## verdicts-1: another backend's callers were put in a blast radius

**Found by** a tester, as verdicts-1. It came with 666e5d54, which fixed [fronts-2](answers.md#fronts-2-in-open-windows-a-steady-callers-rejections-are-a-possible-ghosts-in-other-views) and others.

**Showed.** Wrong answer. Relays were rejected at a front over two backends, or at both ports of a gateway's front. A caller of one was a confirmed, hit dependent of the other.

**Cause.** A relay's row carried the edges to all its targets, and `rejectedCalls` charged them all to the one backend asked about.

**Fix.** `bearing` drops the edges that go to another backend, and each edge that is left is charged to its own.

**Cost.** None.

**Test.** `TestARejectedRelayGivesNoBackendAnothersCallers` in `internal/query`.

## verdicts-2: two stray rejections made `/metrics/edges` time out

**Found by** a tester, as verdicts-2. It came with 666e5d54, which fixed [fronts-2](answers.md#fronts-2-in-open-windows-a-steady-callers-rejections-are-a-possible-ghosts-in-other-views) and others.

**Showed.** A hang, and a missed page. With 40 services behind a gateway's front and 100,000 flows a second, a scrape took 7 s and left out a service that was down.

**Cause.** Every question searched raw flows for the ports of any failure at a front with several aims, however few had failed.

**Fix.** The rows are first judged for every port, and only callers that would have a row are searched for. A whole result is kept until the node's clock enters the next window, for all questions about the same failures.

**Cost.** A caller that never uses some port would have a row for it, so its strays still cost a search: 1.2 s in the first scrape of that load. Questions that begin at once, or whose search was cut short, don't share one.

**Test.** `TestAFrontsPortsAreSearchedForOnlyOnceAndIfTheyMatter` in `internal/query`.

**Since 0.5.0** [rejected calls have targets](../targets-of-rejected-calls.md). The fix and the tests above describe the code before that.

## verdicts-3: a ghost was a confirmed, failing caller of a service that it never called

**Found by** a tester, as verdicts-3. It came with 666e5d54, which fixed [fronts-2](answers.md#fronts-2-in-open-windows-a-steady-callers-rejections-are-a-possible-ghosts-in-other-views) and others.

**Showed.** Wrong answer, until a late lease came. The address of one port's caller passed to a service whose calls to another port were rejected.

**Cause.** `vouch` ran before the ports were known, and took any backend of any port, or any edge through a gateway.

**Fix.** It runs with the ports, and wants the caller to be known at a target of every port on which the calls may have failed.

**Cost.** In open windows, a real caller is unconfirmed if its port can't be found and it does not use them all. The answer then has `samples_missing`.

**Test.** `TestOnlyTheTargetOfItsPortVouchesForARejectedCaller` in `internal/query`.

## verdicts-4: in open windows, a proxy's rejected relays vanished from the answers about it and its callers

**Found by** a tester, as verdicts-4. It came with 666e5d54, which fixed [fronts-2](answers.md#fronts-2-in-open-windows-a-steady-callers-rejections-are-a-possible-ghosts-in-other-views) and others.

**Showed.** A false all-clear, for as long as leases trailed.

**Cause.** The relay was vouched for, but the edge that it carried to the front has no failures and was not. So the row had nobody behind it and was dropped, and the question's own was deleted.

**Fix.** Such an edge is vouched for by the routes of its relay. See also [verdicts-6](answers.md#verdicts-6-calls-that-all-failed-were-in-no-row-of-the-whole-graph).

**Cost.** None.

**Test.** `TestTheCallersOfARelayRejectedInOpenWindowsAreHit` in `internal/query`.

## verdicts-5: one stray failure made a healthy service's caller failing now

**Found by** a tester, as verdicts-5. It came with 666e5d54, which fixed [fronts-2](answers.md#fronts-2-in-open-windows-a-steady-callers-rejections-are-a-possible-ghosts-in-other-views) and others.

**Showed.** A false page. A front was over a healthy backend and a dead one, and rejected one call. Or direct calls were rejected, and one call through a gateway failed.

**Cause.** The sum had every backend's failures, and its verdict went to all the ways of a pair.

**Fix.** Where a port has several backends, the failures of one that is failing by itself are left out of the sum. A row beside a front's has only the ways that were summed.

**Cost.** At such a port, rejections under 5% have no row beside that backend's own.

**Test.** `TestOneBackendsFailuresAreNotAnothers` and `TestRejectedDirectCallsSayNothingOfThoseThroughAGateway` in `internal/query`.

## verdicts-6: calls that all failed were in no row of the whole graph

**Found by** a tester, as verdicts-6. It came with 666e5d54, which fixed [fronts-2](answers.md#fronts-2-in-open-windows-a-steady-callers-rejections-are-a-possible-ghosts-in-other-views) and others.

**Showed.** A false all-clear. The calls were relays for one port of a gateway, or went to a port with no route, or to a machine's own port, or by a route that had since been switched.

**Cause.** Calls that had another destination counted as having got through, and the verdict then deleted the question's own row.

**Fix.** A question keeps its own row unless the verdict on those calls is listed and no milder. Relays that are seen to go on elsewhere past a gateway don't count as having got through. Failures that raw flows show to be on ports with no route are charged to no backend.

**Cost.** It reopens [fronts-11](answers.md#fronts-11-1-of-calls-rejected-at-a-front-is-100-in-other-views). Dropping an own row safely would take a search of raw flows for every stray rejection, which is [verdicts-2](answers.md#verdicts-2-two-stray-rejections-made-metricsedges-time-out).

**Test.** `TestAQuestionKeepsItsOwnRowAtAFront` and `TestRelaysForAGatewaysOtherPortsDidNotGetThrough` in `internal/query`.

**Since 0.5.0** [rejected calls have targets](../targets-of-rejected-calls.md). The fix and the tests above describe the code before that.

## verdicts-7: an outage of 60 s was dated 20 minutes back

**Found by** a tester, as verdicts-7. It came with 666e5d54, which fixed [fronts-2](answers.md#fronts-2-in-open-windows-a-steady-callers-rejections-are-a-possible-ghosts-in-other-views) and others.

**Showed.** Wrong answer. 0.5% of a caller's calls always failed at the backend, and others began to be rejected at its front. The backend's row was ongoing since the start of the range.

**Cause.** That row was ongoing by the sum, but dated by its own strays.

**Fix.** It is dated by the series of the sum.

**Cost.** One more series is read for such a row.

**Test.** `TestARowBesideRejectionsIsDatedWithThem` in `internal/query`.

## verdicts-8: after an hour, rejections at a gateway's front left its backend

**Found by** a tester, as verdicts-8. 0.4.0 has it too.

**Showed.** A false all-clear (A15). web had been rejected at gw's front for 75 minutes. gw's route held, but orders had no row and no victim.

**Cause.** Gateways were found only by their relays, in the range or the hour before.

**Fix.** They are also found by their routes, through any number of gateways, at every depth of a blast radius.

**Cost.** A question about a backend also reads the fronts of idle gateways that have a route to it.

**Test.** `TestAGatewayThatHasRelayedNothingIsFollowedByItsRoute` in `internal/query`.

**Since 0.5.0** [rejected calls have targets](../targets-of-rejected-calls.md). That closed this bug.

## verdicts-9: a deep radius missed rejections at a proxy's front if the caller also called directly

**Found by** a tester, as verdicts-9.

**Showed.** Wrong answer (A14, A18), in an outage longer than the range. web was `failing` in orders' radius, and well in db's.

**Cause.** `blast.suspects` found the proxy by edges and quiet sightings, and a pair with an edge in the range has no sighting.

**Fix.** It also walks back by the relays of the hour before, and by routes. That only picks whom to ask about; the verdict is made as before.

**Cost.** The whole graph keeps the pairs of the earlier relays.

**Test.** `TestADeepRadiusFindsAProxyByItsEarlierRelays` in `internal/query`.

**Since 0.5.0** [rejected calls have targets](../targets-of-rejected-calls.md). That closed this bug.

## verdicts-10: rejections at a gateway's front followed the wrong route

**Found by** a tester, as verdicts-10. It came with 666e5d54, which fixed [fronts-2](answers.md#fronts-2-in-open-windows-a-steady-callers-rejections-are-a-possible-ghosts-in-other-views) and others.

**Showed.** Wrong answer. Calls to a port with no route were charged to another port's backend. If the gateway's route moved during the rejections, the new backend got them all.

**Cause.** Ports were not checked where a front had one aim, and the route was that of the last failure's window.

**Fix.** Ports are checked before a gateway is followed. A row is not followed past a gateway whose route differs between its first and last failures.

**Cost.** Such a row was only the gateway's and the front's, and a route that moved and moved back was not noticed. [rulings-4](answers.md#rulings-4-one-old-stray-hid-a-present-outage-at-a-gateways-front) says where that still holds. A front with one route is still followed where raw flows are gone.

**Test.** `TestRejectionsAreNotFollowedByARouteThatTheyDidNotTake` in `internal/query`.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).

## verdicts-11: a service with a route and no role lost its own failures

**Found by** a tester, as verdicts-11. It came with 666e5d54, which fixed [fronts-2](answers.md#fronts-2-in-open-windows-a-steady-callers-rejections-are-a-possible-ghosts-in-other-views) and others.

**Showed.** A false all-clear, where good calls are seen to end at a front. With a route to itself, a service's good flows counted twice.

**Cause.** The backend's flows were added to the row, and the verdict deleted the question's own.

**Fix.** The own row stays, as in [verdicts-6](answers.md#verdicts-6-calls-that-all-failed-were-in-no-row-of-the-whole-graph). A route to itself makes no front.

**Cost.** If the sum is failing too, the row has the backend's flows among its own.

**Test.** `TestAQuestionKeepsItsOwnRowAtAFront` and `TestARouteToItselfMakesNoFront` in `internal/query`.

**Since 0.5.0** [rejected calls have targets](../targets-of-rejected-calls.md). The fix and the tests above describe the code before that.

## views-2: after a rollback, a proxy's refused callers were charged to the healthy backend

**Found by** a tester, as views-2.

**Showed.** `blue` listed the callers that were refused while the proxy led to `green`. It came with the fix of [web-1](web.md#web-1-a-dead-service-whose-proxy-refused-its-callers-had-no-victims).

**Cause.** An edge with flows before and after a failure was taken to have them just before it.

**Fix.** If a proxy led to several backends, the time up to each failure is read apart.

**Cost.** Up to 64 more readings. Failures beyond those are listed only at the proxy.

**Test.** `TestAProxysRefusalsAreForTheBackendBeforeThem` in `internal/query`, which fails without the fix.

## views-3: a former gateway lost its callers in blast radii

**Found by** a tester, as views-3.

**Showed.** Its confirmed caller was only possible, and its quiet one was missing. It came with the fix of [answers-2](answers.md#answers-2-the-blast-radius-of-a-service-that-a-gateway-calls-was-empty).

**Cause.** A service's role as a gateway never ends, and all its callers were made possible.

**Fix.** Only those that stopped at it or passed through it are.

**Cost.** None.

**Test.** `TestAServiceThatIsPartlyAGatewayKeepsItsCallersAndItsRate` in `internal/query`, which fails without the fix.

## views-4: a renewed lease that was released early stayed

**Found by** a tester, as views-4.

**Showed.** A term that was released at 2000 s held until the term before it expired. It came with the fix of [senders-2](ingest.md#senders-2-a-renewal-in-a-table-of-leases-was-cancelled-by-the-row-before-it).

**Cause.** An earlier term could carry a later one on.

**Fix.** Only a later term takes over.

**Cost.** None.

**Test.** A case of `TestTheEndOfARenewedTermIsNoRelease`, which had expected the bug.

**Since 0.5.0** [an acquire carries its own end](../import-feeds.md#terms). The fix and the tests above describe the code before that.

## views-5: a caller that skipped an outage was behind it in long ranges

**Found by** a tester, as views-5.

**Showed.** [web-2](web.md#web-2-a-caller-that-made-no-call-during-the-outage-was-listed-as-hit) remained for an outage that had ended, over more than 320 s.

**Cause.** An edge's own windows are known only for 32 of them.

**Fix.** The spell itself is read.

**Cost.** A reading for each such spell, up to 64. Beyond those, an edge that spans a spell counts as behind it.

**Test.** `TestACallerThatSkippedAnOutageIsNotBehindIt` in `internal/query`, which fails without the fix.

## views-7: a gateway's own call was missing from a blast radius

**Found by** a tester, as views-7.

**Showed.** A gateway called auth itself. The radius of auth was empty, with no warning, if the call went through a proxy, was rejected at a front, or had stopped before the range.

**Cause.** Only a relay straight into the callee, in the range, was taken for an own call.

**Fix.** An own call into any middlebox on the way makes the gateway a possible caller, at every depth. One that fails at a front is a failing call. Shards list the relays of the hour before, and one that carried no edge makes the gateway a quiet caller.

**Left.** No relay is followed, so a gateway behind a proxy is never more than possible.

**Cost.** A part has one more list. A radius whose first level has only middleboxes now reads the whole graph.

**Test.** `TestAGatewaysOwnCallIsInTheRadiusByEveryPath` in `internal/query`. Five of its six cases fail without the fix.

## views-8: a steady pair was both new and changed

**Found by** a tester, as views-8.

**Showed.** That happened if only some of the caller's workloads were gateways. It came with the fix of [answers-2](answers.md#answers-2-the-blast-radius-of-a-service-that-a-gateway-calls-was-empty).

**Cause.** The pair had two links, which were compared apart.

**Fix.** They are summed first.

**Cost.** None.

**Test.** `TestAServiceThatIsPartlyAGatewayKeepsItsCallersAndItsRate` in `internal/query`, which fails without the fix.

## views-11: a pattern over many fronts read every shard once for each

**Found by** a tester, as views-11.

**Showed.** With 3,000 fronts whose routes changed at different times, an answer took 6 s, and over 10 minutes with open windows. It came with the fix of [answers-8](answers.md#answers-8-a-fronts-failures-were-charged-to-a-former-backend).

**Cause.** Each stretch of a route had a reading of its own.

**Fix.** One reading first finds the fronts that have failures, and only those are read apart. That left the tester's script at 4.5 s against its limit of 2 s, and 0.4.0 took 2.2 s. A profile showed each shard indexing all 3,000 routes again for each open window. No hop is followed on a front's route, so shards now take only those of middleboxes, and the script takes 0.25 s.

**Cost.** With failures in over 64 such stretches the answer has the newest, and is partial.

**Tests.** `TestFrontsWithNoFailuresShareOneReading` in `internal/query` and `TestTheRoutesOfFrontsAreNoChangeToAShard` in `internal/count/shard`. Each fails without its half of the fix.

## web-3: an old caller that was rejected at a front was offered as a ghost

**Found by** a tester, as web-3.

**Showed.** With leases 85 s behind, the headline had no failing caller for 100 s.

**Cause.** Calls end at a front only when they fail, so their way is always new.

**Fix.** A confirmed way from the same caller to the front's backend vouches for it.

**Cost.** One more reading while such a row is unconfirmed.

**Test.** `TestAKnownCallerThatIsRejectedAtAFrontIsNoGhost` in `internal/query`, which fails without the fix.
