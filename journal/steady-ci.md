# How steady CI is

CI had refused five of twelve submissions. The last failed the steps `test` and `faults`, and kept neither record.

## The last refusal

- **`test`:** [the run was too short for its plants](bugs/short-fault-run.md). The first guess was a late judge, but the run had broken no promise.
- **`faults`: the cause is not known.** The report had only tests' failures, and that step is no test. It now ends with [a failed step's last lines, and its broken promises whole](../.ci/run).

These runs of the refused commit, 409b11b0, looked for the second. All passed.

| Runs | Load average |
|---|---|
| The step's two runs, 9 times | 24 to 99 |
| The same twice more, with all four clusters on two cores | 69 to 83 |
| `stop-under-readers` for 4 minutes, twice, and `old-requests` with `probes-trickle` once | About 38 |

[gateway-hides-row](bugs/gateway-hides-row.md) is a candidate: that step has the same rule and workload, and runs for longer. It is rare, though. In 28 other records, no pair that lacked a row was three deviations above the usual share.
An idle machine could not be tried, and it is what made the other failure.

## The count

Each run took the main branch as it then was, while other fixes were landing, and shared 32 cores with other work. None was repeated to make it pass: `short_faults` ran five times more because its failure had led to a fix.

`short_faults` has `TestPromisesHoldThroughFaults`, and `regions` is `TestPromisesHoldAcrossRegions`, both with their plants. The three short tests are `TestARetiredProbeExcuses…`, `TestCommandsSayWhoIsFailingNow` and `TestNothingIsLostAtAClusterThatIsReplacedAndPutBack`.

| Step | Run | Commit | Took | Load average, before and after | Result |
|---|---|---|---|---|---|
| `faults` | 1 | a6fe737c | 259 s | 39, 34 | Passed |
| `faults` | 2 | a6fe737c | 255 s | 35, 55 | Passed |
| `faults` | 3 | 604593f4 | 261 s | 52, 33 | Passed |
| `faults` | 4 | 604593f4 | 264 s | 32, 87 | Passed |
| `faults` | 5 | efcf3d78 | 279 s | 86, 81 | Passed |
| `faults` | 6 | e5a243b8 | 252 s | 62, 24 | Passed |
| `faults` | 7 | 7eb21478 | 271 s | 24, 38 | Passed |
| `faults` | 8 | e9080f17 | 269 s | 38, 63 | Passed |
| `faults` | 9 | 2436ba6b | 292 s | 63, 132 | Passed |
| `incidents` | 1 | e9080f17 | 130 s | 37, 194 | Passed |
| `parking` | 1 | 4fec10ea | 147 s | 39, 33 | Passed |
| `parking` | 2 | 7eb21478 | 133 s | 33, 29 | Passed |
| `parking` | 3 | 2436ba6b | 119 s | 121, 72 | Passed |
| The three short tests | 1 | a6fe737c | 12 s | 34, 35 | Passed |
| The three short tests | 2 | 604593f4 | 11 s | 55, 52 | Passed |
| The three short tests | 3 | 604593f4 | 8 s | 33, 32 | Passed |
| The three short tests | 4 | efcf3d78 | 9 s | 87, 86 | Passed |
| The three short tests | 5 | 2bba87eb | 13 s | 81, 74 | Passed |
| `race_faults` | 1 | 604593f4 | 288 s | 71, 93 | Passed |
| `race_faults` | 2 | 2bba87eb | 248 s | 93, 43 | Passed |
| `race_faults` | 3 | 9fd7b638 | 194 s | 43, 29 | Passed |
| `regions` | 1 | a6fe737c | 280 s | 40, 36 | Passed |
| `regions` | 2 | a6fe737c | 322 s | 36, 50 | Passed |
| `regions` | 3 | 604593f4 | 295 s | 50, 33 | Passed |
| `regions` | 4 | 604593f4 | 300 s | 33, 67 | Passed |
| `regions` | 5 | a58e14ab | 281 s | 67, 39 | Passed |
| `regions` | 6 | e9080f17 | 301 s | 37, 57 | Passed |
| `regions` | 7 | 2436ba6b | 301 s | 57, 92 | Passed |
| `rolling` | 1 | e9080f17 | 101 s | 194, 121 | Passed |
| `short_faults` | 1 | a6fe737c | 200 s | 40, 47 | Passed |
| `short_faults` | 2 | a6fe737c | 193 s | 47, 44 | Passed |
| `short_faults` | 3 | 7c12f2a9 | 194 s | 44, 52 | Passed |
| `short_faults` | 4 | 604593f4 | 210 s | 52, 29 | Passed |
| `short_faults` | 5 | 604593f4 | 223 s | 29, 71 | **Broke** `failing-agrees`: [gateway-hides-row](bugs/gateway-hides-row.md) |
| `short_faults` | 6 | e5a243b8 | 163 s | 62, 41 | Passed |
| `short_faults` | 7 | 9fd7b638 | 173 s | 41, 31 | Passed |
| `short_faults` | 8 | 8820f0e4 | 170 s | 31, 38 | Passed |
| `short_faults` | 9 | e9080f17 | 233 s | 38, 121 | Passed |
| `short_faults` | 10 | 2436ba6b | 166 s | 121, 71 | Passed |

The other steps were not counted.
