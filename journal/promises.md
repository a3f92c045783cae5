# Checking the promises of 0.5.0

A model that wrote none of the code listed what the project's goals, the contract of 0.5.0 and the [manual](../docs/promises.md) promise.
It then recorded what clients sent and got back while nodes, lease sources and regions failed, and checked the records.

## What holds each promise

Names in lower case are rules of the [fault test](../test/faults/README.md#running-the-fault-test). That test sends no access log, asks only about edges, hops, owners and sources, and shortens
the settings' durations. *Views* is a one-off script for those gaps, [described below](#the-runs). A row with only a Go test has not been checked while real nodes fail.

| Promise | Held by |
|---|---|
| An acknowledged batch or lease is synced on two nodes | `final-exact`, through power cuts and lost disks. Copies are seen only by what survives |
| A batch counts once through every fault; a refused one never; one of unknown outcome whole or not at all | `final-exact`, `coverage`, `conservation`, `client-delivers` |
| A repeat gets its first verdict for 25 hours | `same-verdict`, for minutes |
| Overload and partition bring refusals, and drop nothing | `refusals`, `minority`, `final-exact` |
| Growing, draining and replacing change no count; nor does upgrading | Every rule, and `slots-move`; `TestRollingThreeNodes`, `TestRollingTwoRegions` |
| A restore gives the same final answers, and waits for listings | Every rule on the restored cluster, and `after-restore` |
| Earlier releases' data opens whole, and unknown versions are refused | `TestWhatReleasesStored`, `TestNewerFormatIsRefusedAndNotCalledDamage` |
| A flow has the owner of its own time, or is unattributed | `final-exact`, `whois` |
| Middleboxes are followed only on evidence | `final-exact`, `possible-callers` |
| A final window equals the recomputation, and never changes | `final-exact`, `failed-exact` |
| Each window has its state, and what is not final is provisional | `labels`, `positive-counts` |
| No ghost is confirmed | `confirmed`; views, for the blast radius, paths and metrics |
| Watermarks neither retreat nor pass a source, and an outage counts against no source | `never-back`, `nothing-early` |
| Late flows show once, outside the totals | `closed-before`, `late-once` |
| An answer has all that is 5 s old, or is stale | `coverage` |
| An answer that lacks a caller says so | `no-false-all-clear`, `notices`, `not-observed`, `leases-pending`, `quiet-callers`; `test/allclear` |
| Sound time and right clocks get no warning | `no-false-warning`, `right-clock` |
| Failing pairs are listed, and no others | `failing-listed`, `failing-agrees` |
| A new edge shows within 5 s in a healthy cluster | `undisturbed`, `client-waits` |
| With a slow node or broken link it takes 2 s at p99, and a correction 10 s | `waits`, `no-storm`, `trouble-named` |
| A cut-off node answers with labels, the cluster heals, and SIGTERM takes under 5 s | `minority`, `recovery`, `no-crash`, `prompt-exit` |
| Bad requests and faulty senders disturb nobody | `bad-requests`, `acknowledgements` |
| An order takes effect at most once | `no-old-order` |
| A hot gateway and a mass redeploy are carried at 5 million flows a second | Only the benchmark (`docs/sizing.md` at 63cf28fe) |
| A silent lease source is awaited within 10 s | `awaited`, which allows more after a pause or an outage; views, which does not |
| It holds up only its scope, and other edges are confirmed | `only-doubt-parked`, `outside-confirmed` |
| Parked flows stay in the totals, confirm nothing, make no flow late, and end exact | `parked-labels`, `conservation`, `confirmed`, `nothing-early`, `final-exact` |
| Scopes widen and narrow safely | `TestAnEventOutsideTheScopeCountsFromTheClustersFixedTime`, `TestAnAddressLeavesAScopeOnlyAsProgressPassesTheRequest` |
| Long silences, last known callers, the park budget and retiring | `TestADayOfSilenceEndsExactWithFlatMemory`, `TestALastKnownCallerIsHitByAFailureBehindItsProxy`, `test/finality/parking_test.go` |
| A flow counts once among regions, in the right pair of them | `final-exact` on the sum, `region-pairs`, `export-recomputes` |
| Adding, restoring and retiring a region leave exact windows | The same |
| A lost region is named within 5 s, and no question waits for it | `regions-named`, `fleet-waits`. A kept answer is judged as of its `Age` |
| The fleet's watermarks are the least, and retreat only after a restore | `least-watermarks`, `never-back` |
| No acknowledgement waits for another region | Views |
| Regions use TLS and a token of their own | `TestAnAddressOfAnotherAuthorityIsRefusedAmongGoodOnes`, `TestEachTokenOpensOnlyItsOwnPaths` |
| A call to another region's published port is a possible caller | `TestCallToAnotherRegionsPublishedPortIsPossibleAndNotUncounted` |
| A request counts once where it ended, in no total of flows, and has no owner across a handover | Views; `TestRequestsAddUpToAPlainJoin` |
| Requests with no backend, sidecars' lines, unlikely callers, witnesses, and claims | Only their packages' tests, `test/finality` and `test/e2e` |
| `failing`, `path`, `unused`, the blast radius, series and `explain` agree with the truth | Views |
| Sign-in, new credentials, scheduled backups and a zone's loss | Only their own tests |

## The runs

These are all the runs, made two at a time on a 32-core machine that other work overloaded. Their names are those of [the tests' page](../test/faults/README.md#running-the-fault-test).
To save time, each list of faults was played about once. `short` and `moves` held a fault for at most 6 s, `link` and `disk-hung` held theirs for 40 s, and `parked` and `loaded` streamed 200,000 flows a second.
`waits` had three regions. That page's other runs were not made, among them `outgrow`, `scan`, `streams`, `memory` and the flapping and paired faults of nodes.

Views plays two regions of three nodes, each with 100,000 simulated flows a second beside its own flows and requests. Its addresses change owner every 7 s, and their leases come 4 s late.
It kills a node in each region, and silences a lease source until flows are parked. Meanwhile it pauses a node, and kills a whole region. It kills a node as the source returns, and then freezes the other region for 30 s.
With the default settings, the silence lasts 4 minutes, and the load is 30,000. Given a truth with the previous tenants and without some batches, twelve of its rules on counts and ghosts failed, as they should.

| Run | Commit | Length | Load average, at its start and end | Broken |
|---|---|---|---|---|
| `parked` | 8d267abc | 156 s | 147 to 163 | No rule, but one source was awaited late |
| Views | 8d267abc | 194 s | 147 to 136 | A second root in 221 answers |
| `loaded` | 8d267abc | 215 s | 114 to 134 | Nothing |
| `short` | 8d267abc | 260 s | 114 to 110 | Nothing |
| `changes` | 8d267abc | 235 s | 134 to 125 | Nothing |
| Views | 8d267abc | 198 s | 110 to 121 | A second root in 257 answers |
| `moves` | 8d267abc | 120 s | 121 to 125 | Nothing |
| `resize` | 8d267abc | 325 s | 125 to 397 | Nothing |
| Views, with the default settings | 8d267abc | 577 s | 125 to 232 | A second root in 1,001 answers |
| `returns` | 8d267abc | 177 s | 397 to 215 | Nothing |
| `waits` | 8d267abc | 151 s | 232 to 188 | Nothing |
| `silence` | 8d267abc | 201 s | 215 to 179 | Nothing |
| `backlog` | 8d267abc | 72 s | 179 to 166 | Nothing |
| `link` | e15b3a2f | 195 s | 207 to 157 | Nothing |
| `disk-hung` | e15b3a2f | 188 s | 157 to 75 | Nothing |
| `senders` | e15b3a2f | 250 s | 121 to 66 | Nothing |
| Views | e15b3a2f | 201 s | 75 to 63 | A second root in 238 answers |
| `parked` | e15b3a2f | 147 s | 63 to 17 | Nothing |
| `short` | e15b3a2f | 300 s | 66 to 44 | Nothing |
| `loaded` | e15b3a2f | 189 s | 17 to 41 | Nothing |

No run lost or repeated a record, had an inexact final window, or confirmed a false caller. Beside a broken link or a hung disk, the slowest new edge took 0.72 s.
Through the cuts of `waits`, the slowest answer took 737 ms. Beside a frozen region, with the default settings, the slowest acknowledgement took 138 ms.

## What broke

**A victim was a root too.** In views, `web` fails to reach `api`, which fails to reach `db`, while `db` serves a third service. `db` was a root, and so was `api` in ranges of over one window, with no note.
No fault is needed. It follows from the [rule for a service that is cut off](roots.md#a-service-that-is-cut-off). The first guess was that the scene was at fault, since none of `api`'s calls got through.
But `api` stayed a root in the later runs, where it went on reaching a cache. It is listed as asks-9, and not mended: a hung pooled connection also looks like a call that got through, so the obvious rule could lose the page for a real cut.

**A silent source was awaited after 10.8 s.** It had paused for 6.4 s, sent for 2.6 s, and stopped. Control waits for three of a source's longest recent gaps, so that a slow sender raises no warning.
The rule `awaited` allows for that, and so holds the 10 s only for a source that has been sending steadily. It is a known issue.

## Where the checker is looser than a promise

Eight of the records at 8d267abc, three of them across regions, were checked again without five of the checker's allowances. Only the first below was needed.
All stay, since each allows what the product does by design, or on a busy machine.

| Allowance | Why |
|---|---|
| `awaited` allows for a source's pauses and the cluster's outages | See above |
| A kept answer need not name a region that was lost after it was worked out | It is marked stale, but not partial. That is a known issue, from reading the code |
| A source that stood still for `pass-over` may have parked flows, though no answer said so | It can be passed over just as it returns |
| `not_observed` is false only from 5 s after the first probe was heard | A cluster can be slow to start |
| A partial answer's rows at a proxy need not agree wholly with its edges | The proxy's relays may be unread |
