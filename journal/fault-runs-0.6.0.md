# The merged fault check, audited

The checker of 0.5.1 was merged with that of parking and regions, and changed after failing runs. Someone who wrote none of it then read those changes, planted lies in the records, and made new runs.
They shared 32 cores with other work. Each run drew its own faults and fleet, at under 200,000 flows a second. None was repeated to make it pass: a second run of one kind came after a fix. [Earlier runs](fault-runs-0.5.1.md) have a file of their own.

## The changes to the checker

| Change | Verdict | Planted lie, and the rule that noticed |
|---|---|---|
| Hops into a front are compared without their ports | Right: an edge has no port | One flow too many: `only-doubt-parked` |
| A row at a proxy with parked flows has the calls that were followed | Right, and another rule held it exactly | One flow more, or fewer: `failing-agrees` |
| A relay's row may be absent if its ended outage had nobody behind it | The old check was wrong, but the new one was **too lax**. Any stretch would do, even part of an outage, or one before an outage that goes on. It must now be the last, whole and over | Hidden rows: `failing-listed` |
| Witnesses are matched by region, and are in no exported total | Right | Hidden witnesses: `witnessed-callers`. A wrong owner: `export-recomputes` |
| Chance goes by the ways that the question picks | Right. 16 failures of 162 are 5.2 deviations above 2%, and another rule demanded that verdict | Called over: `failing-listed` |
| A claim that yields has no owner in lost time | Right for another source's claim. It also takes the source's own, which the cluster rightly spares; see C | The flow given to the claim: `final-exact` |
| The rig ends a restored region's old claimants, and calls `init` | Right. It called `init` twice | |
| Bursts of failures at port 9000 | Right: they only add failures | |

The simulation, the tests of finality and of all-clears, and CI lost no check. The timeouts of the race detector's steps rose from 12 to 25 minutes.

## Causes

- **A: the checker had an older rule on a spell's start** than the product and the manual. A lull that may be chance ends no spell, and a spell follows a minute that is not failing. The check is still to the very window.
- **B: the checker compared a row with one edge, where it has its whole pair.** Parked hops give a proxy no backend, so a row there has no target. It must now be the exact sum, and may be absent only if that is not failing and no caller's row has a target.
- **C: a bug in the product.** A sender of claims that opened another epoch during a restore's pause lost the time since its progress, though the restored cluster had heard all of it. Ranges and claims that yield owned nothing for a second. An epoch now loses nothing once its source's progress has passed the restore. The other way was to teach the checker whose time was lost, which would have kept the needless doubt. The generated fleets' recomputation had the old rule and was changed with it; their true owners were not.
- **D: a bug in the product, still open** (retracts-1, also in 0.5.1). The doubt that lost time puts on a claim that yields outlasts that claim's retraction. No run met it, but a script does. The checker does not allow for it, so a run across regions can rightly fail on it. The fix for C makes that rarer. Withdrawing a doubt could give a lost tenant's calls to another, so it needs generated truth with retractions first.

## Runs

Records that broke by A or B were checked again after the fix, and broke no promise by it.

| Run | Faults | Nodes of | Load average, before and after | Result |
|---|---|---|---|---|
| `short`, 100,000 flows a second | All 21 short ones | 0325dc6c | 339, 208 | **Broke** `failing-listed`, 36 times. Cause A |
| `parked` | Those of the whole check | 0325dc6c | 339, 213 | **Broke** `failing-agrees`, 62 times. Cause B |
| `changes` | Add, restore and retire regions | 7382c89d | 202, 241 | **Broke** `failing-listed` by A, and seven rules in one window by C, where the checker also doubted the source's own claims |
| `parked`, after half of B's fix | As before | 7382c89d | 198, 193 | **Broke** `failing-agrees` once. Cause B |
| `short`, 150,000 flows a second | Disks, power cuts, storms, links, a slow clock | 7382c89d | 208, 157 | Passed |
| `resize` | Grow, drain and replace | 7382c89d | 193, 208 | Passed |
| `parked` | Storms, full disks and a power cut | 7382c89d | 208, 167 | Passed |
| `returns` | As in the whole check | 7382c89d | 157, 162 | Passed |
| `changes` | As before | C's fix | 147, 106 | Passed |
| `silence` | As in the whole check | C's fix | 134, 128 | Passed |
| `link`, 100,000 flows a second | One link, for 60 s | C's fix | 128, 109 | Passed. New edges took 0.53 s at worst |
| `disk-hung`, 100,000 flows a second | One disk, for 60 s | C's fix | 118, 106 | Passed. New edges took 0.56 s at worst |
| `TestPromisesHoldAcrossRegions` | Its own | C's fix | About 120 | Passed, and each plant was noticed |
| `short`, 100,000 flows a second | Seven, of disks, power and partitions | edcc3a17 | 130, 35 | Passed |
| `parked` | As in the first | edcc3a17 | 130, 41 | Passed |

15 runs ended: 11 passed and 4 failed. No acknowledged flow was lost or counted twice, and no wait was missed. The runs with `-heavy`, `outgrow`, `scan`, large streams, bad requests and the other timed faults were not made.

## A slow judge, and a restarted one

CI's fault steps began to fail once outages were traced to workloads. No final count of flows was wrong, lost or doubled in the four failed records that were examined. These were the causes.

- **E: the judge fell behind, and kept itself there.** In the last three minutes of two runs, 2% of the answers about counts were stale, and 87% to 97% of those with verdicts, by 18 to 27 s at the median. So no answer for the fleet was fresh, and the runs gave up.
  Two thirds of the judge's CPU time went to the census of workloads: one event on an address had every address of each of its past tenants searched again. An address with several tenants is now searched once for all, and again only after its own event.
  And the pacer rests for 20 times a pass's cost by the clock, up to 25 s, while a small cluster's answers are stale until its judge has met the watermarks. Such a judge now reads the outdated windows after each move of a watermark.
  In the test of its share, that took it from 0.17 to 0.18 of a core. A whole pass after each move took 0.23, which is over the limit. The same lag left outages provisional for over 5 s after their windows were final.
- **F: a restarted node judged fresh counts by old leases and routes,** while it replayed the control log, and called the result fresh. Provisional outages then had wrong or missing victims for a second or two. Each example that was followed up came from a node that had just started. A view is now dated by its control state too.
- **G: the checker guesses once a run has given up.** It lacks the closing answers and the export, and then breaks `final-exact`, `late-once` and others falsely. So read a `recovery` line first.
  In one record a batch had no answer, and only a question about its first window alone could have told that this part was late. Wider answers showed one marker in the late ledger and two in the totals, each once.
  In the other, a region's copy of a peer's leases counted from one window before the checker's guess, as its `region_added` warnings said. With that one fact given to the checker, neither record breaks a rule on counts.
- **H: a final outage's end depended on which probes were missing,** so it differed from the recomputation's by 40 s. A window in which its victims had no calls was left out of its latest stretch if a probe had missed flows. The stretch gives its ports, and those say which good calls show a recovery.
  Now only the severity stands still in such a window. The record's flows give the same outage with and without the missing probes. The other way was to tell the recomputation of them, which a user's files can't.
- **I: nodes panicked** in `query.pairsInto`, which was fixed within minutes.

Two more answers of the first record break a rule when all are checked; the step checks one in seven of that kind. One is stale by E, and lacks a row for 10 failures in 149 calls. The other calls a row ongoing 30 s after all probes had ended, where the checker wants it over. [Both have causes now](#what-could-fail-by-chance).

The changed timing also made a seeded test meet a crash that other seeds had without it. A sidecar's unanswered request counts at the address that it dialled if its backend has changed hands, but a late lease of that address did not move it. A later move then took it from a row that never had it.

| Step | Nodes of | Load average, before and after | Result |
|---|---|---|---|
| `regions` | 76b0edd6 | About 190 | **Broke** `recovery` by E, `outage-listed` and `victims-true` by F, and three rules by G |
| `regions` | 76b0edd6 | About 190 | **Broke** `recovery` by E, `outage-listed` and `victims-true` by F, and six rules by G |
| `regions` | 155455dd | Not noted | **Failed** by I. Only its logs were read |
| `parking` | b6f0373f | Not noted | Passed |
| `faults` | 56391100 | About 100 | **Broke** `victims-true` by F, and `outage-recomputes` by E |
| `regions` | 2ab88815 | 91, 151 | **Broke** `outage-listed` and `victims-true` by F, and `outage-recomputes` by E and H |
| `regions` | bf6cc09a | Not noted | **Broke** `victims-true`, by a bug in the counts behind a relay that 6a968e46 fixed, and `outage-recomputes`, probably by E: a third of its answers with verdicts were stale |
| `TestPromisesHoldThroughFaults`, counting the plants' breaches | E and F fixed | About 150 to 270 | Passed |
| `race_faults` | 0a944e2d, with E and F fixed | 151, 155 | Passed, in 21 of its 25 minutes, and with 30 GB of memory |
| `regions` | 21d4984c, with all fixed | 154, 227 | Passed. In its second half, 1% to 5% of a region's answers with verdicts were stale |
| `faults` | 50fd5101 | 78, 206 | Passed |
| `parking` | 50fd5101 | 206, 242 | Passed |
| `regions` | c292e35d | 180, 84 | Passed |

The last six overlapped, two or three at a time. None was repeated to make it pass: `regions` ran once more because other changes had come.

In the whole CI at 6ef73d76, `faults`, `parking`, `regions` and `race_faults` passed. **`TestPromisesHoldThroughFaults` broke `notices`** in the step `test`, at a load of about 135, with ten other clusters beside it.
That is [old-9](bugs/old-9.md). In `slow-clock`, nine requests were 3 s slow and took up to 1.1 s, and the next was in time, so their window got no `clock_skew`. No other check broke. The test was neither changed nor run again.
That led to [a rule](slow-clocks.md#a-clock-that-contradicts-its-own-flows), which compares the clock with the flows.

## What could fail by chance

The record with the two breaches was gone, so each cause was found by reading, and then shown by a test.

- **J: the checker wanted a row over in time that no probe had reached.** Such time shows no recovery, and the product is right to keep the row ongoing. The checker now counts its 30 s back from the probes' furthest progress.
- **K: a bug in the product, and a false all-clear.** A relay into a middlebox got no row for its failures if it was a victim at any time of an outage that overlapped the range, even only after that range.
  The fleet's gateway calls its proxy about 170 times a window, with a burst of failures in one window of four, and two bursts often make one outage. Two of three records had such a window between bursts, with 10 failures in 176 and 6 in 87, and no row. Both were just under what the checker demands, as the 10 in 149 were not.
  So by estimate about one run in a hundred would have failed, stale or not. Now only the range's own victims account for its failures. `TestARelaysFailuresBetweenTwoOfItsOutagesHaveARow` fails without that. That it was the lost record's cause is inferred from the counts.

Every answer of one new run across regions was checked, without either change: 9,587 of them, and none broke a rule.

The breaches that each plant adds were counted, to find those that a run may lack.

| Plants | Records | Fewest breaches |
|---|---|---|
| One cluster's | 2 | 1, 3, 3, 6 and 6 in a whole record. Each spoils what every sound run has: a move, a restore's stages, or the closing answers. **The outage that open windows hide added only 4, by chance,** and was replaced. All others added 20 or more |
| Parking's | 1 | 1, by a rule on the whole run. All others added 35 or more |
| The fleet's, in the sample | 1 | 10 and 11, and then 42. A plant that the sample lacks is now tried on the whole record |

The four plants in one region's own answers were not counted. `slow-clock` can still fail in one case that no cluster could decide: if its probe sends only batches that are over 2 s old for all of the 4 s, or such a batch alone speaks for a window and comes before the proof.

| Step | Nodes with | Load average | Result |
|---|---|---|---|
| `parking`, `regions` | Neither the clock's rule nor K | 5 to 110 | Passed |
| `TestPromisesHoldThroughFaults`, `parking`, `faults` | The clock's rule | 60 to 110 | Passed |
| `race_faults`, on 6 threads at low priority | The clock's rule | 65 to 225 | **Timed out** after 25 minutes, among the plants, which take about a minute each under the detector. The run itself broke no promise. It was not repeated, and its limit is unchanged |
| `regions`, `TestPromisesHoldThroughFaults` | Both | 115 to 185 | Passed |

## The last check of the promises

Someone who wrote none of the code read the checker's rules on counts and outages, wrote a second oracle, and made these runs beside the whole CI, one at a time. Each drew a new fleet and new faults. None was repeated to make it pass.

The oracle is a script that shares nothing with the project, and is not kept. It plays two regions of three nodes for three minutes, at about 6,000 flows a second, with leases up to 7 s late and repeated batches.
It kills, pauses and cuts off nodes, gives them old and empty disks, and kills or cuts off a region. It also holds the leases back for 6 s, and as they come it kills or pauses a node, or pauses each in turn twice.
At the end it asks every node for every window, before and after a kill of all.

| It checks that | Lie planted in a sound record | Breaches |
|---|---|---|
| No answer has more flows than were sent | A batch counts twice | 117 |
| All that is called final equals the generated truth | A batch is lost; a row changes owner | 168; 1 |
| An answer has all that was acknowledged before `as_of`, and 5 s ago unless it is stale | The label is taken off | 678 |
| No ghost is confirmed | All are | 217,570 |
| A planted outage is listed, has its true failures, and is the same at every node once final | It is hidden; it loses a victim | 2; 2 |
| A final blast radius has the true callers, and is the same at every node | It is empty | 1 |
| A live list has each of 1,200 to 3,000 possible callers that was acknowledged before `as_of` | One is left out | 477 |

**A small fleet reaches neither the template nor the kept stops,** which need 100,000 addresses and a wide walk. So the oracle's later runs have 120,000 more addresses and that gateway, and the fault test's runs in one cluster have `-load 100000`.

| Nodes of | Run | Answers | Load average | Result |
|---|---|---|---|---|
| 44c96570 | The fault test with `-isolate`: 20 faults of 12 kinds, on processes, links, disks and power | 5,205 | 46, 95 | Passed |
| 44c96570 | The oracle, with a small fleet | 3,399 | 95, 76 | **Broke** two rules, 410 times, by L. Its record passes since |
| 748f5e5a | The fault test across regions: `long-cut`, `dark`, `one-way` and `restore`, each `+any` | 5,831 and 4,729 of the fleet | 62 to 323 | Passed |
| adc31224 | The oracle, with the large fleet | 3,455 | 64, 138 | Passed |
| 1e8204b4 | The fault test with parked flows: `old-disk-alone` and `partition`, and `storm` and `pause` as they return | 2,685 | 146, 154 | Passed |
| 1e8204b4, spoilt on purpose | The oracle. A template's copy had one wrong owner in 100, and the kept stops lost half of their callers | 1,442 | 154, 63 | **Broke,** as it must: 196 lists lacked callers, and a node stopped on a count of -1, as a wrong owner would cause, before any final row was wrong. So the runs reach both |
| 1e8204b4 | The same unspoilt, with 120 routes that change late in each window, and are followed across regions | 3,267 | 63, 28 | Passed |
| 8a1c0b34 | The fault test: resizing, replacing and seven other kinds, with 100,000 streamed flows a second | 3,348 | 33, 51 | Passed |
| aa926ed9 | The fault test: `calm`, `bad-requests`, `probes-cut`, `slow-disk` and `leases-down-failover` | 9,014 | 29, 36 | Passed |
| b83011e4 | The whole oracle, for 150 s | 2,873 | 34, 39 | Passed |
| b83011e4 | The fault test: `kill`, `pause`, `partition`, `old-disk`, `empty-disk`, `old-disk-alone`, `power-all` and `storm` | 2,766 | 39, 134 | Passed |

- **L: the oracle took `final_before` at its word in a partial answer.** While a region is out of reach, that field stays where the regions had got, though no window is called final and all flows are provisional. The run's other partial answers gave the epoch.
  The product keeps its promise, and the manual now says which field to go by. The oracle now holds `windows` to the watermark in whole answers, and to nothing final in partial ones. Only its author has checked that change.

### What the shorter manual dropped

Its lists of promises in the README and the fault test's guide are those of 778e01a7. Of the old pages' 456 sentences with words such as *never*, *once* or *refused*, a search by shared words found 320 no longer in the manual, and 232 of those in the journal, the formats or that guide.
The other 88 were read, and most had only been reworded. These still hold by their code or tests, and are back:

- A flow that is being corrected counts once in any answer. So does a span, which the list of promises lacked.
- A late caller is possible in a blast radius and never surely gone, and a flow for a window with parked ones is never late.
- A pattern gives each row once, and never matches `(unattributed)`. Hops are never confirmed, and unwatched windows are marked.
- Another cluster answers 421, a claim with an unknown field is refused, and `Flush` waits for each flow's fate.
- Credentials change within about a second. A backup appears in its bucket only whole, a disk of another restore never joins, and an old release leaves a finalized disk unchanged.

Still only in the journal are the bounds on connections and queues, the corners of imports and probes, and each field of an outage. No promise that was read is weaker than before, apart from the [known issues](../docs/known-issues.md), some of which are new.

### Promises that none of these runs checked

- The waits: 2 s and 5 s with a slow node, a storm of moves, and every promise at 5 million flows a second.
- Overload, full disks, limits on memory, and probes that are silent for long enough to be passed over.
- Requests, spans, access logs, imports, the agents, the spool, pages and alerts, `changes`, `explain` and the web map.
- Upgrades, hourly history, retention, a change of credentials, a lost zone, and adding or retiring a region.
- That kept indexes were used after a change of leader: the runs change leaders under late leases, but can't tell.
- Routing probes by zone and a new packing of batches, which were not on the main branch.

## Two scripts of fixed bugs, on a busy machine

`.ci/run fixed` failed once, at 44c96570, beside another run of all tests and at a load of 150. Neither script was changed.

| Script | What happened | Since |
|---|---|---|
| `hulls-3/claims` | Retiring a source of 320,000 claims got "no answer in time; send the same request again", and the script does not | No node died. The wait was not traced |
| `k-26/open` | Its final answer had a wrong edge, a possible caller or a warning. The runner kept only its last line, and now prints all of a fixed bug's that comes back | Three runs at a load of up to 60 did not show it. **The cause is not known** |
