# A whole cycle of 0.6.1

f753c04f (release 0.6.0) alternated with 6dfe2dc3, three runs each, with no warm-up run. [Performance](../docs/performance.md#one-region) has the command and what users see. Each ran its own `bench`.

| Stage, in ns a flow | 0.6.0 | 6dfe2dc3 | A bare program |
|---|---|---|---|
| Receive and reply | 134, 137, 141 | 142, 140, 138 | 80 to 91 |
| Replicate, sync and apply | 139, 139, 158 | 137, 140, 132 | 34 to 46 |
| Look up and count | 115, 120, 127 | 103, 105, 100 | 39 to 43 |
| Index | 36, 37, 39 | **44, 44, 43** | 22 to 28 |
| Correct | 28, 28, 28 | 28, 30, 28 | 10 to 30 |
| Shards | 34, 36, 35 | **49, 51, 47** | 9 to 10 |
| Labels | 43, 43, 47 | 43, 51, 42 | |
| Questions | 104, 108, 110 | 58, 60, 54 | |
| Snapshots | 7, 7, 7 | 8, 8, 8 | |
| Garbage | 259, 265, 268 | 19, 24, 19 | |
| The judge, the scheduler and the rest | 305, 297, 302 | 133, 132, 131 | 10 to 13, with no judge |
| All | 1,203, 1,215, 1,262 | 766, 785, 741 | 224 to 240 |

The bare program has no failures, witnesses, readers or failover, and ran on another machine of this kind.

## What the gain is from

Nearly all of it is the judge's CPU and garbage, and the questions. The flow's own path costs what it did: counting is a seventh cheaper, while the index and the shards are dearer than in 0.6.0.

Much of the gain was in f2bf64fc already, which ran no whole cycle on this machine. So this comparison does not show what [the judge](cost-of-the-judge.md), [the join](cache-sized-lanes.md) and [the shards](a-nodes-memory.md) gained after that. Their entries have their own measurements, from a busy Xeon.
One whole cycle of f2bf64fc on that Xeon took 774 ns. On [the fleet's machines](where-the-fleet-breaks.md), one run of each gave 1,670 and 1,230 ns.

## With the control leader killed

One run of 77dec31d on a busy machine had a new edge of 5.53 s and 49,664 refusals, so f2bf64fc alternated with it on a quiet one, with no warm-up run. All six runs were exact, and had no refusal.

`leasemap bench --rate 5000000 --shape clusters --witnesses 0.05 --warmup 20s --duration 150s --close-delay 2s --fault kill --fault-node control --fault-at 60s --fault-until 100s`

| | f2bf64fc | 77dec31d |
|---|---|---|
| The slowest new edge, in s | 1.55, 1.32, 1.67 | 1.76, 1.47, 1.64 |
| The slowest correction, in s | 3.18, 2.93, 2.70 | 3.14, 3.03, 3.10 |
| Stale or partial answers | 347, 323, 47 | 0, 0, 0 |
| Million flows a CPU-second | 1.07, 1.16, 1.10 | 1.32, 1.24, 1.30 |

## What stands in the way

The aim is 476 ns, and it is missed by 265 or more. No stage is over a fifth of the whole. Receiving, replicating and counting are 220 ns above the bare program together, and the judge and the scheduler 120.
[The join's entry](cache-sized-lanes.md) has the causes: about 25 passes over each flow, nine copies of each entry, and a fixed cost in small frames and syncs.
