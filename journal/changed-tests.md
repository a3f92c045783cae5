# Changes to existing tests since 4fa6b92

Someone who wrote none of them read every removed or altered line, up to 7dcf193. Changes that only add a case, follow a signature or move code are left out. For the earlier ones see [old-18](bugs/old-18.md).

## Weaker, and mended

| Commit | Test | What was lost | Now |
|---|---|---|---|
| b323e9e | `TestDatagramGoesToTheBackendThatItReached` | A harder scene took the old one's place, and allowed two of four flows to be lost | Both scenes are played. The old one allows no loss |
| bb57125 | `TestRandomPodsGetNoWrongOwnerOrRoute` | Six of 12 seeds | 12 again; all pass |
| 88d007b | The same | Two thirds of the calls could be unattributed, where a third could before | Two fifths. A third no longer holds: 8e7a5d3 mended a wrong owner, and took the worst seed from 32.9% to 38.3%. The new bound for pods whose end is reported stays |
| c5f2969 | `TestNoChunkOfALargeListingMakesALaterOneTooLate` | Chunks that overlap passed | Only a whole chunk may come again |
| 94afabf | `TestOnlyTheStartOfAnOutageOutlivesRetention` | The two marks are right, but a second archiving could hide a repeat that was stored | It counts before that too |
| f93c0a6 | The map's outage behind a proxy | The verdict's label, "hit" | It is checked again |
| bf826d4 | `TestCallFindsANewLeaderBeforeTheRosterDoes` | No caller without a call under way had to succeed | It must at some point of the round |
| 73faa77 | `TestLeasesOlderThanHistorySendNothingAndLeaveNoHold` | The refusal now comes before any hold, so none had to be ended | `TestLeasesThatExpireAsTheirHoldIsPlacedLeaveNoHold` has the old case |

## As strict, or following a right change

| Commit | Test | Why |
|---|---|---|
| 94afabf | `TestRetiredSourcesStaleLeasesEndAtTheBackupsTime` | A restored cluster now settles nothing for 30 s. The test waits that out, so it is still the listing that holds settling |
| 05e86eb | `playADay` | Calls to a stopped probe's port were dropped. They now end at the machine that was dialled. The test wants that exact count, `probe_blind`, and still `flows_lost` |
| b6035d0 | `follower_test.go` | The same rule. Each such call must have a notice, and one notice starts earlier. None goes to a guessed backend |
| ec0b0d2 | The spool's tests | Only requests that the stopped probe had stamped are refused |
| 2c2d16c | The fault test's straggler | It changes only a batch whose times would have been empty or reversed. No limit or odds changed |
| 98df53f | The importer's sources | A mark has no data, and must still precede the flows. The others are held as before |
| 98df53f | Hubble's "no backend" | A capture with no backend at all can't show a good call. Its refusal has a test, and the two failures are still wanted |
| 6aa0967, f93c0a6 | Narrator, agreement, all-clear, the map's words | Stricter or equal. The agreement's hour moved so that a scrape is checked too, and only a fitting warning now excuses a missing caller |
| 7d41729 | "An overtaken starter" | Until its first batch comes, it looks like a probe of a cluster that has just gone, and pausing is the safe side. The old input is still a case. The new one fails if the first batch is ignored |
| 7e035ea | Full disks | The old test keeps its sizes. The new one's reserve is a quarter of the real one, so it is harder than real use. It fails with the old test's reserve, since the bound is in seconds and bytes, and not a share |
| e40616e, 199714a, 16f18ef, 88d007b | The Kubernetes scenes and plays | The source no longer vouches for the time before its first list, or for an address that a stray may have had, so the scenes start earlier or give nodes ranges. A pod deleted by force holds until its deletion |
| This review | `TestLargestClusterIsListedOnTimeInTheMemoryThatItRequests` | It failed on an idle machine too. It asked about the pods' rounded first second, which [kube-27](bugs/kube-27.md) rightly gives to nobody. It now wants nobody in that second's last nanosecond, and the pod in the next |
| d7f6921 | `TestTheEndOfARenewedTermIsNoRelease` | One case had expected views-4 |
| 536bfa6 | The search of moves | The model drops a step that the product has dropped |
| 388893b | `unheard_test.go` | `Absence` has a new shape. The steps and what they want are the same |
| 27dd483 | `asking_test.go` | The scripted statuses gain the roster's leader, without which a drain rightly does not believe them |

## New tests that had not been seen to fail

| Test of | Planted | Noticed |
|---|---|---|
| A spool's hung disk | No patience; no undo; an early unlock; no removal later | All four |
| Freeing networks | Never freed; archived leases ignored; live leases ignored; a stale index | All four |
| The cap on sources | No cap; known sources refused too | Both |
| The `restored` warning | Never noted; never ended; not in answers; not in `whois` | All but the last. `TestWhoisWarnsOfALeaseThatNobodyHasSentSinceARestore` now does |
| Events without progress | No bound; no bound in bytes | Only the first. `TestABurstOfEventsWithoutProgressIsBoundedInBytes` notices the second |

## A test that passed by its timing

`TestCallFindsANewLeaderBeforeTheRosterDoes` runs in virtual time, so a busy machine can't affect it. It passed at 6 of 20 points in the 2 s round of greetings, for each of three seeds: those at which the dead leader owed the caller an answer. Any change to how long a founding takes could move it to another.

The caller now has a call under way, as a node that forwards batches has. At four points of the round the next call must succeed within 100 ms, while the roster is still behind. A caller with none under way can't know, and must have an end within a second: `TestCallToADeadLeaderEndsWhenTheRosterLearns`. Each fails with its rule taken out.

## The last changes

Each was checked by a tester who had not written it.

| Commit | Test | Verdict |
|---|---|---|
| 9af329a | `TestDatagramThatFindsTheSecondGateShut` | As strict as it first was |
| f019bff | `TestOtherCallsOfAnImportedFilesTimeCount`, `TestAFileThatRepeatsAnothersFlowsIsRefused` | Weaker |

## The rate at which an outage takes the reserve

`TestEventsWithoutProgressDoNotUseUpTheReserve` failed from 300b6d48 on, with 667,112 bytes against its limit of 32 KiB. Before and after that commit, the disk loses about 1.5 kB a minute, and has 28.4 MB free at the end. Both runs also have one step of 650 kB, seven minutes after their last whole file of the log was begun. It moved from minute 19 to minute 34, into the quarter of an hour that is measured. That now begins once such a file would be full, and the limit for the restarts holds until then. No limit changed.

## From af2c83e2 to 8cdd54cb

Reviewed by someone who wrote none of them. The first has since been mended.

| Test | Change | Verdict |
|---|---|---|
| `TestCallsBesideABalancerAreNotNoticed` | None. But a balancer's notice now takes two queries, and this test makes one. | **Weaker.** It no longer sees a false notice. With the sequence number left out of a call's name, it failed before and passes now. Three other tests catch that fault. A second query, `clusterOf()`, mends it. |
| `TestCallsThroughABalancerThatKeepsTheirAddressAreNoticed` | It makes a second query before it wants the notice. | As strict. A new test wants progress held in between. |
| `TestConnectionThroughABalancerIsNoticedWhileItIsBusy` | It reads the notice, and not an inner field. | Stricter. It checks the time and the socket too. |
| `starving_test.go` (bb83abf3) | The measured quarter of an hour begins 8 minutes later, and 2 in the smaller test. No limit changed. | The test was wrong, and hides no growth. Over 175 minutes, the step of 650 kB comes once, and then 1.4 kB go each minute. The disk ends with 28.23 MB free, as at af2c83e2. **Slightly weaker:** the added minutes have only the restarts' limit, 12 MiB in the larger test. |
| `test/e2e/targets_test.go` | A few recent rejections at a front may be ongoing and page, if five minutes of them were failing. | **Weaker, by design.** The manual has the new rule. The oracle allows such a page but does not demand it, so both outcomes pass. A new test has six partial outages at fronts and proxies. |
| `test/known/doubts/link-rolled-back.py` | Its listed run adds `LOG=1`, for the part that is still open. | As strict. The mended case left the list, and has a unit test. |
| `TestABatchWhoseChecksumVersion5Dropped…` | Renamed. Other flows under such a name must be refused. An import's repeat is still a duplicate. | Stricter on false acknowledgements. **It drops one promise, by design:** a probe's true repeat of such a batch was a duplicate. It is now refused, and the test no longer sends it. |
| `TestAListingKeepsTheLeasesThatALaterAcquireHadEnded` | Now `TestAnAcquireFromAfterTheProgressVouchesForNoEarlierTenant`. Two owners become nobody. | As exact, but **it drops a promise, by design.** Those owners could be wrong (tapes-2). Right ones are lost with them. |
| `query/unseen_test.go` | The test of a stopped probe now needs a source that ended near the gateway's last flow. With one that ended long before, it wants a hit. | As strict, for the manual's new rule. It checks both sides. A silent gateway alone no longer excuses the hit. |
| `recompute/verdicts.go` | A proxy's backends are remembered by port. Fleets come from the window's claims. | As strict. It still gives one exact answer. It repeats the product's rule, with its counts of 32 and 5 windows, so it can't show that the rule is right. |
| The model in `count/shard` | A caller seen before a long stall may be listed as quiet. | As strict. The answer is still exact. A new test leaves out a ghost. |
| `web/truthful_test.go` | A relay's page must say "peak 9/s". It had to show no peak. | Stricter. The data has 90 flows in 10 s. The wait for the timeline's stretches is gone. |
| `records/observers_test.go` | A second observer's denial also stays as a witness. | As strict. Exactly one failed flow still counts. |
| `test/e2e/incidents_test.go`, `verdicts_test.go` | Some seeds from 96 on get a partial outage in place of a whole one. An empty late batch is not sent. | As strict. The default 80 seeds keep their faults and checks. |
| `TestServiceThatMayBeBehindANodeWithNoProbeSaysSoBesideItsCallers` | It also asks by caller, and for all edges. | Stricter. |
| `replica/twin_test.go` | An earlier release's disks now look as 0.4.0 founded them. | As strict for such clusters. The checks are the same. A new test covers a later restore. |
| `TestDatagramsDirection`, `rules_test.yaml` | New cases. | Stricter. |
| `restated_test.go`, `standing_test.go`, `worst_test.go`, `found_test.go`, `deploy_test.go` | A new argument, or a function split in two. | As strict. |
| `probe/audit_test.go`, `querytest`, `ingesttest`, `browsertest` | The fakes answer new questions. Failed loads are logged. | As strict. |
| `test/known/spools/lease-restart.py` | The replacement lists if `MustList` is true after its `Send`. | The old one was wrong by 0.5.0's manual: "After each `Send`, check `MustList`." But that manual also called a plain resend after a restart safe. A program that never checks now stalls settling, as the old script does. The replacement is as strict: it shows the bug at af2c83e2, and passes at 88a4c6ed. |
| `test/known/audit/overtaken-acquire.py` | The replacement keeps sending for up to 45 s, and lists again if asked. | The old one did not ignore `must_list`. It listed, stated progress past the window, and stopped before the second came. 0.5.0's manual says to read each answer, but gives no such cause for a second listing. That duty is new. The replacement is as strict on owners: with `AFTER=1` it shows the bug at af2c83e2, and passes at 88a4c6ed. **Weaker on settling:** one listing need no longer be enough. The old script times out. |
| `TestAProxysFailoverIdlenessAndFormerBackendPageNobody` (8cdd54cb) | It adds a proxy that exits, and checks by a gateway. | Stricter. |

## From c097749f to d19930d4

Someone who wrote none of them read every removed or altered line of a Go test. Left out are changes that are judged above, only add a case, follow a signature or a format's number, or want another exact result.

| Test | Change | Verdict |
|---|---|---|
| `.ci/run` | The race detector gets 30 minutes for the core, where it had 20, and 12 for the agent, where it had 8. The fault tests run by themselves. | As strict on answers and hangs. **Weaker on speed,** and the fault tests no longer meet a crowded machine. |
| `import_again_test.go` | Captures are called `--unfiltered`, and one gains an ACK for each SYN. | As strict: the counts are the same. A capture without the flag has a test of its own. |
| `witness_test.go` | One more flow and one more undirected record. | Stricter. |
| `targets_test.go` | Brief rows are taken out before the comparison. Pairs with an unknown port are compared again. | Stricter on ports. **Weaker on brief rows,** which are held only to their own counts here. |
| `check_chance.go`, `check_refusals.go` | Few failures may be ongoing by their last five minutes. A proxy's targets are remembered for longer. | As strict. Each still gives one verdict, which is the manual's. |
| `hadOutage` | It allows a row for an outage that is over. | **Weaker, and mended.** Three deviations were enough, where the manual says five. Some stretch of it must now have five. Such a row is still allowed and not demanded, and its times are only bounded. |
| `beliesItsCounts` | Any row passed if it said `brief`. Failures are over only after a recovery. | **Weaker, and mended:** a brief row needs five failures. The rest follows the manual, and adds that a pair with no good flow is never over. |
| `test/finality/cluster_test.go` | A function is split, and the dialer can tell a cut. | As strict. |
| The largest cluster's memory | The manifest requests 512 MiB, and the test reads its bound there. | **Weaker by 128 MiB.** The promise was changed after the test failed. It was not put back: [four settings were tried](bugs/largest-cluster-test.md), and none kept to 384. |
| The witnesses' share, from 0.3 to 0.75 | A witness is sent in each window, where it was once a minute. | Stricter: exactly one in each window is wanted, which fixes the number. The bound only records the cost. |
| The two `TestAnEmptyDiskAt…` | The others must wait for that peer alone, and get an override. | As exact, but **a promise was dropped** by 6c09df10 and 8376c8da: the cluster came back by itself. The changelog has the step. |
| The demo's test | The page gets answers that were taken from the running demo. | The same checks. **Weaker in one way:** nothing shows that the new caller stays long enough to be read. |
| `Click`, `await` | A click that lands beside its element is swallowed and made again. | As strict on what a click does. **Weaker in one way:** a page that often moves under the pointer passes. |
| The rationing tests | All six are in `starving_test.go`. They bound a snapshot's growth, and the node's test bounds free room, where both bounded writes. | As strict for a log that goes round. **Two bounds followed the product:** 24 MiB of events became 40, and a doubtful `last` must be sent twice. The node's test gains two restarts. |
| The upgrade test's listing | It states `complete_before`. | As exact, but **a promise was dropped:** without that, ranges own nothing of the restore's lost time. The changelog has the step, and `unvouched_test.go` the case. |
| Control's property test | Any request with events could get 503, ten times. | **Weaker, and mended.** Only a `last` may. |
| `TestSliceThatLeavesAPodEndsItsRouteThere` (c2d999c3) | It lost its undated edit and its stop. | **Weaker, and mended** by `TestSliceThatLeavesAPodByAnUndatedEdit…`. That wants no route in the stop. After it, it wants the new pod, which the slice then lists, where the old test wanted none. |

## Eased between 66138be and c097749f

| Entry | Verdict |
|---|---|
| k-52 | Mended before: the notice is wanted in the first final answer again. |
| [k-56, k-57](bugs/k-56.md), [k-58, k-66](bugs/k-58.md), [k-59, k-65](bugs/k-59.md) | See their files. |
| k-97 | **Mended.** The test of claims has 60 seeds again. The test of chance wants five verdicts that need earlier flows again. Its 60 seeds give four, so it has 90. The fleet's test had got back its measure of progress. |
| k-60 | CI runs the known issues' scripts again. The three simulations still have no race detector, which has nothing to find on one goroutine. |
| k-61, k-62 | Still weaker, as said above. The detector never covered the agent, which that test builds. |
| k-63 | **Mended** for the simulation: `TestRunsThatBeginWithTheFoundersWait` plays six schedules with the wait, seed 5 among them. Their senders start that much later. Of the replica tests, only `found_test.go` has it. |
| k-64 | As strict. Each made a scene what it was meant to be, and the comparisons are still exact. Three were judged by their journal files. |
| k-51, k-53, k-54, k-55 | Not reached. They are promises, and no tests. |

6929f9f2 came later. Its test now wants a static file's lines dropped when two directories above it get new files, which it had forbidden. **That drops a promise, by design.**

## From d19930d4 to 50580bfe

Someone who wrote none of them read the changes to existing Go tests, checkers and CI steps. Those that only add a case or follow a signature are left out.

| Test | Change | Verdict |
|---|---|---|
| `targets_test.go`, `recompute/verdicts.go` | A relay's row may be any sum of whole routes. | **Weaker.** It no longer says which routes share a row, or wants one for routes that fail only together. The old grouping was wrong (cords-7). Two planted faults, a row for the whole relay and none for quiet routes, both fail `TestQuietPorts…`. The first passes this test, and its old version had no new complaint either. |
| `TestAfterAListARangeOwns…` | The program resumes, where it was only restarted. | **Weaker: 6be0c8ff dropped a promise.** Put back, the old test fails. After a plain restart the range now owns no unsent time, since a tenant may have come and gone in it. The manual says so, and a new test wants it. |
| `leavers_test.go` | The busy caller stays for at least 40 s of a crash. | **Weaker.** A crash whose busy caller leaves at once is no longer played. The rule that passed it [paged falsely](bugs/sirens-1.md), and the case is open as cords-5. |
| `.ci/run` | Each package gets 30 minutes, where it had 10. | **Weaker on speed** only. |
| `no-false-warning` | Its 5 s run from the first acknowledged flows. | Weaker only until those are due, and [the old rule was wrong](bugs/faults-3.md) there. This is that change's second reading. |
| The rest of `test/faults` | Claims, a front and witnesses are added, and owners are cached. | Stricter. No limit, fault or old request is gone. |
| `truth_test.go`, `recompute/claims.go`, a proxy's steady ports | The truth follows new rules of the product. | As exact, but not independent on those rules. The true owner and the bound of two thirds stand. |
| `checkMetrics` | A page is excused if no call got through, where having no recent flows was enough. | Stricter on quiet pairs. |
| The random pods, control's property test, `chance_test.go`, `disks_test.go`, `moves_test.go`, `relays_test.go` | More seeds, states or assertions. | Stricter. |
| `paths_linux_test.go` | The warning must stay, and the probe starts 21 s later. | The old result was wrong (sheafs-5). It no longer plays a probe that starts sooner. |
| The static file's directories | One write is moved. | Weaker by design, as said of 6929f9f2 above. |
| The browser's stories | Late ones get a new fleet. | As strict. |

**A gap.** With `byOutage` keeping quiet routes that have any failure, the test of chains and both tests of a relay's ports still pass. It was not shown that this changes an answer.

Eight of the scripts that left `test/known/scripts.txt` were run at 0480f670, and none shows its bug: cords-5 to cords-8, legs-3, legs-4, legs-10 and oncall-9. The others were not run.

## From d2b79eeb on

Testers who wrote none of them read the changes in their parts. Those that only add a case or follow a signature are left out.

| Test | Change | Verdict |
|---|---|---|
| `TestAnOutageShowsInTime` | It runs by itself, on its own cluster. | The same limit and checks, in easier conditions. |
| `.ci/run upgrade` | A new step. | Stricter. In a checkout with no history it only says that it tested nothing. |
| `TestAnOutageTakesNoCallerOfAnUnroutedPort…`, `TestOnlyCallersThatARoute…` | The first was replaced by its opposite, and the second's port got a route. | **Weaker** for real callers, which let [bells-5](bugs/bells-5.md) in. |
| `TestAfterARestartNoRangeOwnsTheUnsentTime` | All ranges lose the time. | Exact for that rule, which caused [moors-7](bugs/moors-7.md). |
| Control's `truth_test.go` | The truth doubts `for_good` claims too. | As exact, but it copies the new rule. |
| `remainders.py retired-stale` | The program catches up first. | **Eased,** for a sound reason. |
| `loads/days.py` | It allows as many late rows as 0.5.0 gave, and judges some logs only from the upgrade on. | **Eased.** A new double count of those logs' earlier days would pass. |
| `TestABatchWhoseChecksumVersion5Dropped…` | An import's batch conflicts too. | Stricter on other flows. **A true repeat is no longer taken,** as the changelog says. |
| `TestUploadsThatComeInBurstsKeepTheirRoom` | A larger room and an older upload. | The same checks, fitted to the new rule. |
| `crews/hung-read.py` | New. | Too weak: it passed beside [hulls-5](bugs/hulls-5.md). |
| `TestNewsOfReadinessDuringAListingEndsNoOtherWord` | Replaced by the opposite rule, for moors-1. | **Eased.** nets-11 is listed again. |
| Control's `unsent_test.go` | Its case of ranges was replaced. | Eased, which let [darns-1](bugs/darns-1.md) in. |
| `lanes/limits.py first-call-in-a-large-fleet` | Any of nine calls over 7 s, for one over 5 s. | More tries, but **5 to 7 s now passes.** |
| `TestServerThatPushesNeverBecomesTheCaller` | The case of an entry that is read in time is gone. | **Weaker.** buoys-1's fix gave that up, and the README lists it. |
| `TestConnectionThatAMachineJoinedMidwayKeepsItsCaller` | It went with reels-8's fix. | **Weaker.** No test in CI holds buoys-7. |
| `TestAReadThatHangsCounts…` | Replaced by `TestAHungReadOfAnyFileCounts…`. | Stricter on files. **Weaker** in that a hang counts after 5 s, not 2, and no read ends in an error. |
| `TestNoRolloutOrDrainTakesASecondNodeDown` | It first waits until the node is missed. | The same assertions. The guards are no longer judged before that. |
| `zones/waits.py archive` | 4 million leases, for 5. | The same check under a lighter load. |

## Testers' scripts that were wrong

Readers who had not made those choices judged both scripts wrong. Each now has a test in `test/e2e` that plays its scene on a real cluster, and compares every edge.

| Script | It wanted | Test | It wants |
|---|---|---|---|
| [kube-22](bugs/kube-22.md) | 30 failed calls, which no event shows | `TestABusyCallersOtherConnectionsHideNoCallThatOnlyItsSocketShows` | All 30 at the Service and none failed, all 250 others, and `probe_blind` on every window even with `--unfiltered` |
| [backup-16](bugs/backup-16.md) | An ended source's lease of the gateway to hold after a restore | `TestARouteThatWentAfterTheBackupEndsThoughAnEndedSourceLeasedItsGateway` | No call of the former backend. The gateway has the call where its lease was sent again, nobody has it elsewhere, and the answer warns with `restored` |

## From 6d45587f to bcd1c9ce: recorded outages

Someone who wrote none of them read the changes to existing tests, and ran nothing. Only the weaker ones are here, each with a wrong answer that would now pass. Changes that the new rules for outages, proxies and silent relays demand are left out.

The fault test keeps its limits, faults and flows, and `.ci/run` is unchanged. It has two more readers, and its wait for 30 refusals now counts failed edges at the proxy, where it counted rows. **Its checks of verdicts are not as strict as before,** though those of final outages are new.

| Test | What would now pass |
|---|---|
| `test/faults`, false alarms | A provisional outage that is only chance, or that goes on after a recovery. Only final ones are held to chance and to their fault's times. |
| The same, missing rows | No row for a pair with 5% of failures, unless they beat odds of 1 in 1,000, or 1 in 10 million at the front. It also takes 20 harmed calls in a window, or 6 with no good one, before a provisional outage is due. |
| The same, counts | A row at a front or a relay that is in no outage, with any counts in an open answer, or too few failures in a final one. So would wrong recent counts at a middlebox. The plants for too few refusals, and for too many served calls, are gone. |
| The same, lag | Verdicts that trail the answer's own watermarks by 5 s, or a stale answer that lacks an outage. |
| The same, rows | A row that is there twice, a wrong `last_failed`, a guess that is not `uncertain`, or rows that are not in order of their failures. |
| The same, times | A start 20 s early, where it was held to the window. The exact comparison of final outages uses the product's own judge. |
| `e2e/targets_test.go` | A victim with any count from 1 to all of its caller's failures, or no row for under 20 failures or under half. Exports, metrics and needless trouble in a radius are no longer checked. |
| `TestFrontsWithoutTheRoleHideNoOutage` | An outage that a front hides in every view. Its successor skips all calls to fronts and machines. |
| `e2e/verdicts_test.go`, `pages` | Metrics that never page, or flap. It reads a root's severity, where it played scrapes against the rules. |
| The same, `pagesForStop` | A page for the wrong middlebox of a chain. |
| `e2e/unsurestops_test.go` | Edges or a radius with no warning of a stopped relay, so long as `/v1/outages` has it. |
| `e2e/regions_incident_test.go` | A gateway whose own call is not hit behind a failing proxy. The test now wants it left out of `behind`. |
| `test/upgrade`, `awaitJudge` | Wrong counts or answers between an upgrade and the judge's catching up. Final windows had to agree at once. |
| `internal/tools/fleet`'s digest | A failed call into a proxy that is put on the wrong edge beyond it, or on none. |
| `allclear/passed_on_test.go` | A sure root, with no warning, for errors that a proxy with no log may have made (sidecar-errors). |
| `query/unsurestops_test.go` | Callers who are not hit after a silent relay's last attempt failed. The rule for silent relays asked for that; [the journal](outages.md) says why it was dropped. |
| `query/fronts_test.go`, `chance_test.go` | No alarm for 15 failures in 115 calls, a rare caller's fifth failure, or four callers that all fail. The stories now have 30, six and six. |
| `query/chance_test.go`, a dead service | Healthy callers among the ongoing rows, whose number was exact. |
| The same, backgrounds | False alarms at 3% of failures, or among 300,000 pairs. Those cases are gone, as is 3.5% in `ended_test.go`. |
| `query/ended_test.go` | 8 of 40 victims dated late by a lull, where 4 could be (lull). |
| `query/roots_test.go` | A page for the callees of a service that is cut off (asks-2), or for a dead spare's health checks (known-answers-5). |
| `query/agree_test.go`, `behind_test.go` | Any counts in a row at a front while flows come, or a gateway's own call that is confirmed where it was doubtful. |

**Not read:** new test files, but for those of `test/faults`; `internal/query`'s three deleted test files; whether `internal/outage`'s stories cover the dropped tests of the search; and the tests of every other package, `test/known` and the browser's among them. The `clusters` fleet has a new hash, and it was not checked that its flows are the same.

## Two planted faults that were widened

Each had found nothing to spoil in one run. Someone who wrote neither has checked them.

| Commit | Plant | Verdict |
|---|---|---|
| 74254b47 | The hidden brief outage now hides those of three backends, where it hid one's | **Slightly weaker,** and rightly so: one of the three is enough. One rule makes all three due, and only in the brief bursts. The checker did not change |
| 055c5894 | The relay that was never used is now given to ongoing victims too | **Weaker, and mended.** It repeats a relay, and the same commit added a rule against just that. So it no longer showed that a victim's path is compared with the flows. It now has that rule's name, and a new plant names a relay that no call used. The new plant has had no second reader |

**Can a plant find nothing to spoil?** None is sure to find something, since the workload is random. The breaches that each plant adds were counted in one sound run of `TestPromisesHoldThroughFaults`.
The brief outage added 94, and each of the relay's two 718. Twelve of the 124 plants added under ten. Most of those spoil what every run has, such as the closing answers or a restore's stages.
One added none to the sample and six to the whole record, which is tried next. The plants across regions are tried only on a sample, and their margins were not counted, nor were those of parking.

## From f753c04f to 21d4984c

Someone who wrote none of them read the changes to `test/faults`, `test/simulation`, `test/finality`, `test/allclear` and `.ci/run`. The rename (a894a0d4) changed no number, operator or statement, by a comparison with names and texts masked. `.ci/run` only gained a step and programs.

| Commit | Test | Verdict |
|---|---|---|
| ff714722 | `TestSlowRepliesAreAnOutageOfTheirService` | It gained a check of counts, but no longer said who is in the radius, or how surely. An empty radius passed. **Weaker, and mended:** it has both |
| 78aa1be9 | `TestAClientWithAFewErrorsIsHitBehindFailingRelays` | It wants a victim where it wanted none, by the new rule, and as exactly. It no longer wanted the errors counted. **Weaker, and mended** |
| 50cc4085, e7620490 | The logged histories | They gain stalled, silent and interrupted requests. The stalled ones are rightly in no total. Stricter |

## The stories of outages, since f753c04f

Someone who wrote none of these changes read them, and ran the 120 stories without the first and the third.

| Test | Change | Verdict |
|---|---|---|
| `TestGeneratedStoriesAreToldAsTheyHappened` | Skips counts in stories with moved ports or old addresses | Wider than it needs to be, though no earlier story lost the check. Without it only the moved port fails, twice, since the test's own sum takes no port but 9090 for a closed one. The stories of old addresses pass. Nothing checks a moved port's counts here |
| The same | Joins a moved caller's `closed_port` row to its next | Weaker, for that new story alone. The row that pages may begin late, and a user sees two outages for one fault. Its page is also allowed 25 calls more |
| The same | Ignores overlaps of 20 s or less in "one outage at most" | Needed where faults adjoin, since times may be 20 s out: without it only "total within a mild one" fails. But it applies to all stories, so a brief second outage inside any fault would now pass |
| `TestSlowOutagesAreToldFromDurations` | Drops the check of counts | A gap in a new test. No generated story checks the counts of an outage that is judged from durations, not even its calls |

## Two tests that failed at a load of 300

A second reader agrees with both verdicts, and ran neither test.

| Test | Change | Verdict |
|---|---|---|
| `TestCapturesOfDifferentTimesAreNotInMemoryTogether` | 80 files, for 40. The four that may be open at the count held 64,555 objects, against a bound of 60,000. | The same bound for each connection, so twice as many in all. With no capture freed it fails, at 378,805 against 120,000. |
| The traced shop's dead spare | It [dies in place](spans.md), where a restarted HAProxy gained it. Its failed checks must be shown. | **Weaker** in that no proxy restarts. That was the bug `recovered-victim`, whose fix is not tried with a real proxy. |

## Following advice in warnings, turns for streams and tickets for regions

| Test | Change | Verdict |
|---|---|---|
| `TestAKeptAnswerTurnsStaleAndChangesInNoOtherWay` | The wanted bytes come from `answer`, which adds the advice, and not from `encode` | Still every byte |
| Five checks in the browser tests | "Map unknown" and "Map unhealthy" for "Cluster …", and "all of its newest calls fail" | The labels changed. The matches are still exact |
| `TestStreamsAtWorkLeaveRoomForAHealthCheck` | Renamed. The third stream is answered, where it was refused, and the number at work is read from the crowd | Follows the fix of [k-89](bugs/k-89.md). The bound on streams at work, and that they make way, are still checked |
| `TestSignInFromALinkHoldsThroughAnIncident` | Adds regions by `ChangeRegion`, where it posted the change | Follows a right change: that needs a ticket |

## The fault test's certainty

| Test | Change | Verdict |
|---|---|---|
| `flowlog`'s tests of clocks | Their seqs fall, where they rose. Offsets, flows and expected notices are the same | **Weaker, and [mended](#the-second-reading-of-all-changes-since-778e01a7).** They date each flow at its arrival, so with rising seqs a delayed batch [contradicted its clock](slow-clocks.md#a-clock-that-contradicts-its-own-flows), as no sound sender's can. The slow clocks would have been proved that way too, and the pattern rule left untested |
| The fault test's `failing-listed` | A row must be over if it ended 30 s before the range's end or the probes' furthest progress, whichever is first. It was the range's end | **Weaker only where it was wrong:** time that no probe has reached shows no recovery, so `ongoing` is right there. That was [one of two breaches](fault-runs-0.6.0.md#what-could-fail-by-chance). `TestARowIsOverOnlyAfterWindowsThatWereWatched` holds both sides |
| The plant "an outage that open windows hide" | Ends each answer's outages where its settled windows end. It hid them only in answers with no settled window, which are rare | As strict: only the rule on open windows notices it, and with that clause taken out it adds no breach. It adds 66, 100 and 116 in three records, where it added 4 and 35 in two of them |
| The plants across regions | One that the sample does not show is tried on all answers, as for one cluster | As strict: the same lie must break the same rule |

## Three tests that failed on a busy machine

| Test | Cause | Change |
|---|---|---|
| `TestARetiredProbeExcusesASilentGatewayOnlyIfItEverReported` | A bug in the product: the judge had lost the fix of [legs-4](bugs/legs-4.md), and missed a page. The test retired its probes after the windows were final, so it saw that only if a node judged them late | **Stricter.** It also retires them first, and then always failed without the fix |
| `TestCommandsSayWhoIsFailingNow` | One answer was 11 s old, said so, and made its command exit with 3. Four lanes of CI were compiling with an empty cache. A stalled disk is the likely cause, and was not shown | The end-to-end tests' `run` asks again while an answer is stale, as their questions over HTTP do. With all nodes paused for 6 s in about 20, only three other tests failed, at an admin command that said to send it again, which `run` now does. The upgrade tests likewise ask again for a list of sources that was refused. **Weaker on speed** only. CI compiles, lints and fuzzes before it tests clusters, so the quick fault tests have a less busy machine too |
| `TestLargestClusterIsListedOnTimeInTheMemoryThatItRequests` | It failed outside CI, at a load of 140 | None to the test. CI runs it on a quiet machine |

## The floor of the generated fleets

`TestSourcesThatArePassedOverLeaveNoWrongOwner` asked for a true owner in three quarters of the seconds that no restore has lost: 37,975 of 50,634, of which 37,976 had one.
Some of those are in a tenancy that yields for good, and that lived through another source's lost time. [No sound answer names them](fenced-listings.md#what-a-lost-tenant-may-have-ended).

The test now leaves out those 318 seconds, which it finds from the fleet and its restores alone. Of the other 50,316, the code before the fix names 37,694, and so does the code with it.
That is 74.9%, so a run with the old bound failed for both. The bound is now that very number, with no second to spare where there was one. The fleets with no silence keep three quarters.

A doubt that lasts 600 s too long costs these fleets only 8 seconds, none of them among those that are counted, and so passes.
`TestAClaimThatALostTenantMayHaveEndedIsOnlyPossibleUpToItsOwnEnd` fails if it lasts one second too long.

## Pages in doubt

[The rules](page-or-not.md) changed what is right.

| Test | Change | Verdict |
|---|---|---|
| The story "healthy with a bot that is turned away", and the scripts `limited-bot` | The bot arrives or turns greedy as the errors begin. It used to call as much before, and then lose most of its calls. In the story it has up to 1.5 times the busiest caller's rate, and had 3 | **Weaker:** the old bot is a shed client by its calls, and now pages. A new test wants that |
| `TestCallersThatAreShedOneAfterAnotherPage` | The first shed caller pages too | Stricter |
| The story "two in a region, then a third" | Wants a page for each service, and not the region's. Four others are busy | The old truth was the bug |

## Taking a flow log's lead

No test was eased. `flowlog`'s mock shard now passes over the steps that it had from an earlier leader, as a real one does, but only in the new tests that change leaders.

## The second reading of all changes since 778e01a7

Someone who wrote none of them read each change to an existing test, up to aa926ed9. New tests were not read, but for the one of slow clocks.

| Test | Verdict |
|---|---|
| `flowlog`'s tests of clocks | **Weaker, and mended.** With falling seqs, no delayed batch there met the new comparison with an earlier `seq`. A log that doubled the delay in it passed all of that package's tests of clocks. Each queue is now also played with seqs and flows in the order of sending, and that log fails |
| The floor of the generated fleets | As strict on the seconds that it still counts: 37,694 with the fix and without it, and the same in three runs. Of all seconds, the fix names 68,293 where 68,638 were named. Both tests fail without it |
| The fault test's `failing-listed` | Weaker only for a range that ends past all that any probe has stated or sent, and rightly. It goes by the whole record, so it excuses nothing while probes run |
| The plant in open windows, and those across regions | As strict. No rule, limit, fault or workload changed |
| The story of the bot | **Weaker,** as its row says, and the page that it gave up is the known issue undecided-pages. The 120 stories also pass with the old rate of 3, but such a bot can be served more than all others, so other seeds need the new one |
| The end-to-end tests' `run`, and the upgrade tests' list of sources | **Weaker on speed.** A command whose answers were often stale or partial would pass. The fault test's `undisturbed` still fails on one stale answer or refusal in a healthy cluster |
| `.ci/run` | Every step and test still runs, with the same limits. `TestLargestCluster…` and the tests of clusters have a quieter machine |
| `TestStreamsBeyondTheFilesTakeTurns…` | As strict on the bound, but it reads the server's own count, where it saw a refusal. Neither form sends a health check |
| `TestFilteredSumsEqualFollowingEveryHop`, the retired probe, the unanswered call, the shed callers and the browser's checks | Stricter, or as strict. The first keeps its 500 seeds and adds 300 |
| `test/simulation`, and the existing tests of `test/finality` | Unchanged |

## Found by a full run on a busy machine

| Test | Cause | Change |
|---|---|---|
| `TestASlowServiceIsOneRootInEveryRegion` | A region missed its heartbeats under the race detector, so one command's answer was partial, said so, and exited with 3 | `run` asks again then too. **Weaker on speed** only |
| `TestFleetIsExactAndConfirmsNoFalseCallerInEachIncident/drain` | Two final windows had 8 false edges to the gateway, in a build from before 6926596e1, which ended a loss of routes with that symptom. With 700 ms planted between adding routes and resolving them, two runs of two failed so without that fix, and neither with it. Twelve plain runs with it passed | None |
| `.ci/run race_faults` | The 124 plants took over 2.5 hours of CPU under the race detector, and once passed the step's 25 minutes at a load of 200. No promise broke | That step plays and checks the same run, but leaves the plants to the step `test`. They only check a finished record again |

Someone who wrote neither change read both, and ran no cluster. `race_faults` is **as strict on the product**: in a scratch test of the same names the parent still ran and failed under that `-skip`, and the step `test` still runs every plant, so all that is lost is the detector's watch over the plants' own code and a second record to plant in. `run` is **weaker on speed, and on passing faults**: it drops unread an answer that is wrongly or briefly stale or partial (the fault test's `undisturbed` still fails on one in a healthy cluster), but it returns only an answer that exited with 0, fails after 90 s, and repeats no change, since only questions exit with 3 and a paused node refuses an order before it acts.

## For a steady CI

Their author wrote this list. No limit, seed or fault was taken out or eased.

| Test | Change | Why | Strictness |
|---|---|---|---|
| The fault test's `notices` | For a batch whose clock is 3 s slow, the notice is due only if it has `clock_slow`, or a flow dated over 1 s after its clock, or if four in five of the slow requests within 5 s arrived within 40 ms of the least delay, with no stall | [steady-3](bugs/steady-3.md) | **Narrower** for a batch of the first spell whose flows are all over 2 s old, amid uneven delays. In two runs the notice was still due for all 30 batches of that spell |
| The fault `slow-clock` | A second spell, in a later window, has `clock_slow` | It makes up for that | Stricter. It adds 5 to 15 s |
| `TestPromisesHoldThroughFaults` | After the last fault, the workload goes on until the quiet backend has a final outage | [Its plants need one](bugs/short-fault-run.md) | Stricter: none within 2 minutes breaks a promise |
| The fault test's report | Examples are whole, and the test's own error only names the promises | CI repeats them at its end | The same |
| `edges` in `test/e2e` | It retries at the same node | [steady-5](bugs/steady-5.md) | Stricter: each node must get there |
| `hulls-3/claims` and `hulls-3/ports` | A retirement that gets "no answer in time" is sent again, for up to 90 s. Any other error fails | The answer says to, and the scripts are about memory. It took 1.1 s at a load of 70, and had timed out at 150 | **Weaker on speed** |
| `.ci/run fuzz` | 30,000 inputs, and then as many as should take 8 s | [steady-6](bugs/steady-6.md) | Stricter: no failure is let pass |
| `.ci/run short_faults` | `go test ./test/faults` left the step `test` for the stage of the other fault tests. All of those plant on four cores | Plants took every core beside running clusters | The same tests, on a quieter machine |
| `k-26/open` | If its probes began over 0.5 s apart, it checks later windows, by the same rule | [Those have really missed calls](bugs/probes-start-apart.md) | The same if they start together. Otherwise **weaker** on the first 50 s |

## A retirement leaves a gap

These follow [a changed rule](retirement.md). All but the last are in `internal/leases/control`.

| Test | Change |
|---|---|
| `TestRetiringAPassedOverSourceEndsAllItsLeasesAtItsProgress` | The leases end at 1005 s, the progress, and not at 1000 s |
| `TestRetiringReleasesPlainLeasesOnlyIfTheSourceAskedForThat` | `RetiredAt` is a nanosecond after a release. The new acquire is dated at it, and not a second later |
| `TestAPoolEndsNoLeaseAndGivesWayToItsOwnSource` | The pool stays reserved up to the order, and the range owns what follows |
| `TestAPoolKeepsRangesOffForJustAsLongAsItIsInItsScope` | **Weaker:** the source ends before it is retired, since its pool would stay reserved through all later steps |
| The generated fleets of `truth_test.go` | The recomputation has the gaps. The floor leaves their seconds out, and so is 35,160 and not 37,694. The earlier rules name 35,017 of the same seconds |
| `TestSilentLeaseSourcesLeaveNoWrongEdge` | Its recomputation ends leases at the progress, and has a gap for every retirement |

Someone who wrote none of these accepted all six, and measured the floor again: 35,017 of 45,569 seconds before, and 35,160 after.
The exclusion now takes from the cluster which sources are gone, so only that floor would catch a cluster that calls them gone too early.

## The second reading of the changes for 0.6.1

Three testers read these, none of whom wrote the change. None was rejected.

| Test | Change | Verdict |
|---|---|---|
| The fault test's `notices` | As above | **Weaker, with reason.** It excused none of 47 batches in three runs. A planted cluster that believes only `clock_slow` was caught in 1 run of 2, and by the old test in 1 of 1. The miss is unexplained |
| The fault test's `outage-true` | An outage is also true if the victims that a planted fault harmed beat the odds by themselves | **Narrowly weaker,** and a correction. 10 failures in 31 calls of the harmed victims had been diluted to 13 in 123, and called no fault. An outage with no planted harm is judged as before. The reader asked that a path be weighed once, as it now is, and for a test of both sides, which is still missing |
| `k-26/open`, `hulls-3/claims`, `hulls-3/ports` | As above | **Weaker, with reason.** The needless notice that the first met has no script |
| `edges` in `test/e2e`, the second slow spell, the wait for a final outage, `fuzz`, `short_faults` | As above | As strict, or stricter |
| `TestRealProxiesLinesHaveTheRightOutcomeAndBackend` | Its nginx sends the error log to the file by a line of the test's own, since [the printed configuration no longer does](bugs/couriers-4.md) | **Weaker, with reason.** No test has the real nginx break a reply through a container's streams |
| `TestRulesOutlastAFirewallReload` | Replaced, since the probe's rules now leave with a flush and are put back ([sniffs-1](bugs/sniffs-1.md)) | **Weaker, with reason** |
| The test of a log reader's stop | Follows [tails-4](bugs/tails-4.md) | As strict. No test sends a real SIGTERM to a reader without `--last` |
| `TestAnOrderWithoutATicket…` | Follows [wardens-1](bugs/wardens-1.md), which reopened backup-11 | **Weaker, with reason** |
| The model of the join, and `flowlog`'s tests | Follow the new rules | As strict |
| `rolling_test.go` | Also rolls from the last release | As strict |

After that reading, `TestANodeAmongAnotherReleaseSaysSoAndCanGoBack` came to name its store's version, 7, where it took one from the newest. It is the value that the test had in 0.6.0.

## After a second test of access logs

| Test | Change | Why | Now |
|---|---|---|---|
| `TestNginxsErrorLogGivesNoRequestAndLosesNone` | A whole request's line on standard error is an error, and no remark | [Its loss is reported](bugs/ledges-4.md) | It still gives no request |
| `TestNginxBlamesTheServerThatMadeTheStatus` | A reset while the client is behind is interrupted, and no error | [The reply may have been whole](bugs/ledges-5.md) | **Weaker** in that a true break by a reset only warns |
| The model of the join, in `requests_test.go` | A line with no upstream has no owner once its backend's lease has ended | [Its last answerer may be another tenant](bugs/ledges-1.md) | As exact, but it expects the known issue chimes-8 |

A tester who wrote none of them accepted these three. The first no longer pins the reason of the error. The same tester found the named version in `release_test.go`
and the version in the first tick of `fence_test.go` as strict, and the fault check's weighing of a path once stricter.
The assertion that no outage gets milder had been eased by more than [a fix](bugs/gongs-3.md) needed, and is as it was again.

## From f2bf64fc to 34144903

Someone who wrote none of them read every removed or altered line. Nothing changed in `test/faults`, `test/simulation`, `test/finality`, `test/allclear`, `test/upgrade`, `test/e2e` or `.ci/run`.

| Test | Change | Verdict |
|---|---|---|
| `TestARedeployThatHasEndedDoesNotPage…` | Turned round: the same calls must page | **Weaker, with [reason](bugs/overdue-stopped.md).** The needless page is overdue-redeploy |
| `TestAnImportedOutageNeverPages` | It pages beside a live source | **Weaker, with [reason](bugs/klaxons-9.md).** That half of klaxons-9 is listed |
| `TestARestoreLeavesItUnknown…` | Turned round for a gateway that went silent long before | **Weaker, with [reason](bugs/stewards-2.md).** It brought back rolls-4, which is now listed |
| The generated stories of pages | In 5 of 120 a blocked caller has a second machine, and 41 have an unrelated dead probe | Harder, but for those 5, where that service is no longer dead and its page is not timed |
| `TestPackingKeepsEveryFieldOfAState` | Half of its 1,000 seeds got an outage | **Weaker, and mended:** 1,000 without and 500 with |
| `TestALoneSYNDoesNotFail…` | Its node got a name | **Weaker, and mended:** the old case is back |
| `TestOnlyCallersThatHaveFailedEnd…` | One of four cases got a blind probe for its silent one | **Weaker, and mended:** all have both |
| `TestNoRunsProgressCloses…`, `TestAProbeThatIsFarBehind…` | A notice of any source passed, and so did a source that was wrongly missing | **Weaker, and mended** |
| `failing_test.yaml` | One case counted only one alert's series | **Weaker, and mended:** it leaves out only `LeasemapFailingBlind`, whose new time and severity follow [wilds-8](bugs/wilds-8.md) |
| The script of backed-off | Its caller is blocked halfway through a window, and not at its start | **Weaker, and mended:** both are in `fixed.txt` |
| `TestASecondSenderUnderOneName…`, `TestRegionsRecordsAreJoined…`, `TestNothingBehindATenant…`, and `recompute`'s lone addresses | Follow [tally-12](bugs/tally-12.md), [borders-15](bugs/borders-15.md) and [couriers-9](bugs/couriers-9.md) | The first two had asserted the bug. All are as exact |
| The ledger's versions, `flowlog`'s `describe`, the shard's nil list, the judge's scene and the withdrawn outage's title | Follow formats and words | As strict. Only a withdrawn outage has that title |

Each of the 71 ids that left the known issues has a file here, which leads to a test that exists. Of the scripts that left the list:

- `root-by-id`, of klaxons-14, had no test in its place. It is in `fixed.txt`.
- 23 files stayed, though no list ran them. Their bugs have tests, so they are deleted.
- The tests for the large scripts of brinks, klaxons-13, klaxons-20 and many-victims count bytes and reads in one package. **Weaker:** no test gives a whole node such a load.
- What is left of wakes-5 and vistas-4 has no script. One script of [cellars-11](bugs/cellars-11.md) went as wrong, and that of [cellars-4](bugs/cellars-4.md) passed only once it took stale answers.

### New tests that could fail by chance

| Test | Chance | Now |
|---|---|---|
| klaxons-12, -15 and -19 in `fixed.txt` | One scrape within 5 s decided, in -15 after a sleep of 3 s. A stale or empty one passed -15 | They take only a fresh and whole scrape, and wait for it. -15 must have its pages first, and fails with a wrong port. **Weaker on speed:** the declaration has a minute |
| The standby's tests | Each look had 5 s at a real API server | Their client has no deadline. None tested that |

Under the race detector, the shares of `TestScansForOtherNodes…` were the same in 150 runs, and the throttle's counts moved by at most 2 in 5,700. The four tests of allocation use at most two thirds of their bounds, and no test runs beside them.

## The rest of 409b11b0, and the features that were set aside

| Commit | Test | Verdict |
|---|---|---|
| 409b11b0 | `test/faults` | All that has no verdict above is a rename. No limit, odds, seed or workload changed |
| 409b11b0 | `test/allclear` | `wantRadius` always wants one unlikely service, as each caller did. `views_test.go` also wanted the new counts to be 0. As strict |
| 2475e3f5 | The tests of the agent for traces, and of spans | They went with that code. The shop of access logs keeps the crash, the 500s, the hang, the sidecar and the dead spare. **Weaker** in that no real program now has a bad canary, or a store that fails behind a service. The canary of `test/e2e` has lines for its spans, and the same checks. The bad status in `wire` is nearer its bound |
| 346b6e4b | Alertmanager's routes, the outages dashboard and the chart's overrides | They went with those files. The chart's rules and the other dashboard's queries are still checked. As strict on what is left |

## 99de7947, and `.ci/run` from f753c04f to 77dec31d

| Change | Verdict |
|---|---|
| 99de7947 | Stricter throughout, but for the two losses that the table of chance failures above names |
| `test/faults` has steps of its own, with four tests at once | As strict. No limit, seed or workload changed, and both orders of steps run all of it |
| Under the race detector, the checker is not given planted lies | As strict on the product, since that part runs only the checker. `short_faults` plants them |
| The fault tests and the largest cluster's agent run beside less | **Weaker** only in that a busy machine was an unplanned fault |
| Fuzzing goes by a count of inputs | Stricter, since no failure is let pass |
| The upgrade, the release and `explain_failures` | More is run. The verdict does not depend on the last |

## From 77dec31d on

Someone who wrote none of them read every removed or altered line. Nothing changed in `test/faults`, `test/simulation`, `test/upgrade` or `.ci/run`, and `test/finality` and `test/allclear` only gained tests.

| Test | Change | Verdict |
|---|---|---|
| `TestEachFaultCostsOnlyWhatItMust` | Turned round: a stop of 200 s wants a notice, and one of 17 s none | **Weaker, with [reason](bugs/tails-29.md).** Relay lists only the present nodes, so the inputs are those of a stop that lost a node. Every call must still count |
| `TestIngressNginxCountsTheLastAttempt`, and "a fallback that serves" | Turned round: a 5xx that a second upstream covers is the first one's error | As exact. It is a [new rule](requests.md#an-error-belongs-to-whoever-made-it), which the manual states |
| The tables of HAProxy's states and Envoy's flags | Each case says whose error it is, and those that can have no server have none | Stricter. No old error became a success |
| The importer's tests | Their cluster is finalized, but for half the seeds of one | **Weaker for a cluster that is not.** With `Finalize` left out, all the earlier tests passed once. Three new ones fail then, so sniffs-2, -3 and the series of -5 and -9 hold only from version 9 |
| `ingesttest.Cluster` | An import's delayed statement undoes no end | It follows `wasDelayed` in `flowlog` |
| `TestAGrowingAccessLogCountsEachLineOnce…` | Two lines of each run read alike | **Weaker, with [reason](bugs/quills-8.md).** A log whose lines all read otherwise is refused |
| `checkOtherViews` in `test/e2e` | Turned round: samples come only from the region that is asked | It had asserted [the bug](bugs/borders-12.md). Stricter |
| `TestDeletedFileIsReadToItsEndAndLetGo` | The file may be kept for `timeRounding` | As strict, on a clock of its own |
| The join's model, the real proxies' lines, `recorded`, and the parts of version 8 | Follow rules and formats | As exact, or with more cases |
| `tails/added-log.py` | It retires the merged reader, and wants every line | Stricter |
| The scripts of deeds-10, deeds-14 and quills-4 | They show what is left of each | Those stay listed |
| `TestRouterDoubtsAFailedQuery…` | Turned round: with no handshake, a query fails, and has a notice | **Weaker, with [reason](bugs/ferries-3.md).** The script of sniffs-6 passes only for that notice. It is back as two-ways-back, and takes no notice for an excuse |

The scripts of the ids that left the known issues were run as they were at 77dec31d, but for the two large ones of brinks-3, and none showed its bug. That of tails-13 could not tell, and passes as it is now. Many pass by a notice, where the lines or events are gone. tails-22 has only a benchmark.

### Scripts in `fixed.txt` that could fail by chance

Each still shows its bug at 77dec31d.

| Script | Chance | Now |
|---|---|---|
| Those of wilds, couriers-12 and ledges-7 | Two equal answers, 2 s apart, were the import's end once its first minute was final | All ten minutes must be final |
| klaxons-11 and -17 | One look after a sleep | They wait until `callers` has the flows |
| latches-3 | Its 20 requests had 0.5 s to reach the backend | The stop waits for them, and they end 2 s after it |
