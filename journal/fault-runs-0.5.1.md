# The whole fault check, with claims, a front and witnesses

The 48 runs of [the whole check](../docs/promises.md#running-the-fault-test) ran three at a time, with their flags unchanged, on one machine of 32 cores. Other work overloaded it, so they had a high priority.
The nodes were those of d19930d4, so **no later fix is covered.** The test was that of c57df5a6's parent. No run was repeated to make it pass. [Earlier runs](fault-runs.md) have a file of their own.

34 runs ended. 23 passed, 10 failed only by cause A, and 1 failed otherwise.

## Causes

- **A: the test's truth was wrong.** It let a claim that had been ended for good hide an earlier one ([k-58](bug-k-58.md)). That gave a few flows another owner. Each such record was checked again by c57df5a6, and broke no promise.
- **B: a bug in the product,** [which is fixed](bug-flapping-since.md).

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
