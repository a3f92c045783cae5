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
