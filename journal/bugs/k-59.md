# k-59: tests and scripts were deleted with no second reader

**Found by** a reading of the history. Between b3e646f6 and c097749f, 85 test functions and 36 scripts were deleted or renamed.

**Cause.** Four parts were redesigned: imports got feeds, agents got claims, probes got witnesses, and rejected calls got targets. The [review of changed tests](../changed-tests.md) had ended before that.

**Fix.** Someone who wrote none of them read all 85 old tests, and ran all 36 scripts unchanged against the programs of about 2949b375. No product code changed.

## The scripts

Each ran once, in a network namespace of its own. One has two modes, so there are 37 runs.

These 25 no longer show their bug: inputs-12, files-1, probe-8, old-15 in both modes, agents-5, agents-10, lists-1, lists-9, probe-19, probe-20, packets-4, excerpts-1, excerpts-5, excerpts-11, vouch-11, reruns-4, feeds-6, fronts-11, verdicts-8, verdicts-9, wires-5, wires-7, wires-11 and wires-14.

**Twelve still fail.**

| Script | What it shows now | Verdict |
|---|---|---|
| old-11 | A probe reaches the cluster 140 s late. All 20 calls count, and their window still has `flows_lost` and `probe_blind` | **Open.** It was closed without a fix. The script is back |
| history-3, backup-13 | 185 of 738 flows, and a spooled batch, are late, since their probe was neither heard nor announced | **Open under the defaults.** The promise was narrowed. The scripts are back |
| old-1 | A flow is final with no owner, since its lease source is not in the backup and was not announced | The same |
| packets-1 | Five reset calls give no failed flow. The caller is possible, with `failed` and `uncounted_calls` | Weaker than 0.4.1, which counted them. The script does not read possible callers |
| agents-9 | The call has no edge. Its caller is possible, as `undirected` | The packets can't show more. The script does not read possible callers |
| vouch-3, vouch-18, backup-6 | After a restore, imported leases and a route of 0.4.0 are unknown, with the warning `restored` | [By design](../claims.md#three-guesses-that-went-with-it) |
| vouch-10 | An agent of 0.4.0 is stuck | Such agents must be upgraded |
| excerpts-15 | 100 logs with no ports are refused in 1.1 s without `--distinct` | By design. The bug was their slowness |
| bounds-13 | 30 calls are not called failed | [Its premise was wrong](bounds-13.md) |

old-11's first run could not tell. Its static source is paused, and other directories above its file got new entries meanwhile, so all 20 calls went to nobody, with `leases_unwatched`. That is the cost of 6929f9f2.

## The tests

| Commit | Old tests | Verdict |
|---|---|---|
| b517bcbe | `TestAFileOfOneInstant…`, `TestAFileThatSharesTimeWith…`, `TestAnImportThatAnEarlyReleaseLeft…` | Since put back under their names |
| | `TestAFileThatRepeatsAnothersFlows…`, `TestALogWithItsPortsLeftOut…`, `TestOtherCallsBetween…`, `TestOtherCallsOfAnImported…` (k-65), `TestTheLogsOfManyMachines…`, `TestTheLogsOfServers…`, `TestTwoLogsThatShare…` | As strict on counts, in `TestAFileCountsOnceOrIsRefused` and its neighbours. **A promise was dropped:** several inputs that counted are now refused without `--feed` or `--distinct` |
| | `TestARepeatThatIsCertainIsRefusedThoughCalledDistinct` | **Lost.** Put back, it fails: with `--distinct`, a log of 100 rows and its copy of 101 count as 201, though they have source ports. The manual says that a wrong `--distinct` counts rows twice (k-40). No fix was tried, and the test is not in the tree |
| | `TestAnImportIsFinishedWithAnotherNodesCapture` | **A promise was dropped:** only the same captures finish it now. The successor is exact |
| | `TestEverySourceHolds…`, `TestOfALogAndItsGrownCopy…`, `TestALogThatGrewSince…`, `TestEachImportHasALeaseRun…`, `TestImportsOfDifferentRanges…`, `TestAdviceNames…`, `TestARefusedRerun…`, and the two of cut rows | As strict in their successors |
| | `TestALogMayGrowIf…`, `TestAFileThatComesWhile…`, `TestLeasesThatExpire…`, `TestAMarkIsEnded…`, the two `TestAnEarlierReleasesImportIsFinishedWith…`, `TestAPromisedRow…`, `TestALossCovers…` | Each has a successor for its case, matched by name only |
| | `TestAMarkAlone…`, `TestCapturesThatWereBegunOneByOne…` | Marks are gone. No test was found of two captures that 0.4.0 began apart |
| c1aeefed | `TestANodesCallThatMayBeAPods…`, `TestAFilteredCapture…` | As strict. A witness takes the place of a notice |
| bac9a1db | `TestTheEndOfARenewedTerm…` | Stricter: the same eight cases, through a cluster |
| da6a7293 | `TestAQuestionKeepsItsOwnRowAtAFront` | As strict where the port is known. Without it the row is now uncertain, and was ongoing (k-12) |
| | `TestAFrontsPortsAreSearched…` | The search is gone |
| a528d5e1 | Six of vacancies and rivals | The mechanism is gone |
| 790064fc | 26 of the agents' ledger | They checked which events were sent, and agents send claims now. `TestBesideOtherSources` has a scene for each kind of incident with a rival, matched by name only. Retirements, new names and new clusters have tests as strict. None was found for `TestLeaseOlderThanAllHistoryStartsLater` |
| f997ac6f | Three of balancers, and `TestProgressWaitsForOneAnswerAboutAGuest` | Since put back under their names |
| | Seven of the audit | They had lost their checks of progress (k-52), which `holdsAt` has put back |
| | `TestCallsThatASecondProbeReports…`, `TestRouterStatesOnly…`, `TestGuestThatRunsAProbe…`, `TestLastCallsOfAGuest…`, `TestSamplesOfHandshakes…` | As strict, for the rule that a second probe sends a witness. The last is matched by name only |
| | `TestGatewayLeavesOnlyTheCalls…` | Exact, but **a promise was dropped:** a call that times out beyond a router is a failed witness, and was a failed flow (packets-1) |

**Not reached.** No fault was planted to compare an old test with its successor.
