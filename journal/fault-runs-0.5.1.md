# The whole fault check, with claims, a front and witnesses

The 48 runs of [the whole check](../test/faults/README.md#running-the-fault-test) ran three at a time, with their flags unchanged, on one machine of 32 cores. Other work overloaded it, so they had a high priority.
The nodes were those of d19930d4, so **no later fix is covered.** The test was that of c57df5a6's parent. No run was repeated to make it pass. [Earlier runs](fault-runs.md) have a file of their own.

48 runs ended. 31 passed, 14 failed only by cause A, and 3 failed otherwise.

## Causes

- **A: the test's truth was wrong.** It let a claim that had been ended for good hide an earlier one ([k-58](bugs/k-58.md)). That gave a few flows another owner. Each such record was checked again by c57df5a6, and broke no promise.
- **B: a bug in the product,** [which is fixed](bugs/flapping-since.md).
- **C: probably a stall of the machine,** at a load of about 600. In both of these separate clusters, acknowledgements took about 4 s from 11:08:05 on, before either fault began, and 0.1 s from 11:08:30 on. That hides the faults' first seconds, in which `delay` has missed its limit before (k-72). So these runs don't show that the limit is kept. Nothing was changed.

## Runs

| Run | Time (UTC) | Load average, before and after | Result |
|---|---|---|---|
| `resize` | 10:09 to 10:12 | 154, 186 | Passed |
| `short` | 10:09 to 10:23 | 154, 94 | Passed |
| `silence` | 10:09 to 10:12 | 154, 186 | Passed |
| `returns` | 10:12 to 10:16 | 186, 199 | Passed |
| `backlog` | 10:12 to 10:14 | 186, 198 | Passed |
| `moves` | 10:14 to 10:22 | 198, 130 | **Broke** `fronts`. Cause B |
| `failover` | 10:16 to 10:20 | 199, 114 | **Broke** `coverage`, `failed-exact`, `final-exact`, `fronts`. Cause A |
| `outgrow` | 10:20 to 10:27 | 114, 62 | Passed |
| `scan` | 10:22 to 10:26 | 130, 104 | Passed |
| `streams` | 10:23 to 10:27 | 94, 62 | **Broke** `coverage`, `final-exact`. Cause A |
| `senders` | 10:26 to 10:30 | 104, 84 | **Broke** `coverage`, `final-exact`. Cause A |
| `starved` | 10:27 to 10:30 | 62, 87 | Passed |
| `memory` | 10:27 to 10:30 | 62, 79 | Passed |
| `gone` | 10:30 to 10:35 | 79, 146 | Passed |
| `gone-control` | 10:30 to 10:35 | 87, 134 | Passed |
| `disk-stall` | 10:30 to 10:38 | 84, 103 | **Broke** `final-exact`. Cause A |
| `cut-off` | 10:35 to 10:43 | 146, 46 | **Broke** `final-exact`. Cause A |
| `links-stall` | 10:35 to 10:43 | 134, 45 | **Broke** `coverage`, `failed-exact`, `final-exact`, `fronts`. Cause A |
| `disk-10mib` | 10:38 to 10:43 | 103, 46 | **Broke** `final-exact`. Cause A |
| `disk-10mib-flapping` | 10:43 to 10:47 | 46, 51 | **Broke** `final-exact`. Cause A |
| `disk-10mib-control` | 10:43 to 10:47 | 46, 49 | Passed |
| `disk-10iops` | 10:43 to 10:48 | 45, 56 | Passed |
| `disk-10iops-flapping` | 10:47 to 10:52 | 51, 75 | **Broke** `final-exact`, `fronts`, `late-once`. Cause A |
| `disk-10iops-control` | 10:47 to 10:52 | 49, 70 | Passed |
| `disk-hung` | 10:48 to 10:52 | 56, 67 | Passed |
| `disk-hung-flapping` | 10:52 to 10:57 | 75, 275 | Passed |
| `disk-hung-control` | 10:52 to 10:57 | 70, 275 | Passed |
| `cpu-5` | 10:52 to 10:57 | 67, 299 | Passed |
| `cpu-5-flapping` | 10:57 to 11:02 | 275, 105 | Passed |
| `cpu-5-control` | 10:57 to 11:02 | 275, 105 | Passed |
| `cpu-25` | 10:57 to 11:02 | 299, 113 | Passed |
| `cpu-25-flapping` | 11:02 to 11:07 | 105, 601 | Passed |
| `cpu-25-control` | 11:02 to 11:07 | 105, 595 | Passed |
| `delay` | 11:02 to 11:08 | 113, 640 | **Broke** `coverage`, `failed-exact`, `final-exact`, `fronts`, `witnessed-callers`. Cause A |
| `delay-flapping` | 11:07 to 11:12 | 601, 228 | **Broke** `waits`. New edges took 6.17 s at p99 and 11.13 s at worst. Cause C |
| `delay-control` | 11:07 to 11:12 | 595, 223 | **Broke** `client-waits`, `waits`. New edges took 4.86 s at p99 and 7.43 s at worst. Cause C |
| `loss` | 11:08 to 11:12 | 640, 188 | Passed |
| `loss-flapping` | 11:12 to 11:17 | 228, 123 | **Broke** `failed-exact`, `final-exact`, `fronts`, `late-once`. Cause A |
| `loss-control` | 11:12 to 11:17 | 223, 123 | Passed |
| `link` | 11:12 to 11:18 | 188, 105 | **Broke** `final-exact`. Cause A |
| `link-flapping` | 11:17 to 11:22 | 123, 134 | Passed |
| `link-control` | 11:17 to 11:22 | 123, 134 | Passed |
| `link-in` | 11:18 to 11:23 | 105, 154 | Passed |
| `link-in-flapping` | 11:22 to 11:27 | 134, 223 | Passed |
| `link-in-control` | 11:22 to 11:27 | 134, 223 | **Broke** `final-exact`. Cause A |
| `link-out` | 11:23 to 11:28 | 154, 254 | **Broke** `final-exact`, `late-once`. Cause A |
| `link-out-flapping` | 11:27 to 11:32 | 223, 240 | Passed |
| `link-out-control` | 11:27 to 11:32 | 223, 220 | Passed |

## Other runs

| Code | Run | Load average | Result |
|---|---|---|---|
| d19930d4 | A trial of `kill` and `pause`, with the first version of the new checks | Not noted | **Broke** `witnessed-callers` and `failing-agrees`; see [k-58](bugs/k-58.md) and [k-56](bugs/k-56.md) |
| d19930d4 | A trial of four faults, with `-isolate` | 250 | Passed |
| d19930d4 | `go test`, twice | 200, and less | One **timed out** among its plants, having broken no promise. One passed |
| afd0cd4c | `go test` twice, with four plants at a time | 200 to 600 | One passed. One **timed out** in the same way |
| afd0cd4c | `go test -race`, with six at a time | 200 to 600 | Passed in 862 s, which is over CI's 12 minutes |
| a906acb4 | `moves`, after the fix of cause B | 160 | Passed |
| 2fa11e83 | `go test`, six times, on a disk in memory | 115 to 300 | Five passed. One **broke** `no-false-warning`, by [a fault of the test](bugs/faults-3.md) |
