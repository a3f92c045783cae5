# A flow's cost over a whole cycle

## Problem

Runs of under two minutes end before the first window settles, and so before the labels do any work. Over a whole cycle of five minutes,
release 0.3.0 took two thirds of 0.2.0's flows per CPU-second. The target is 1.5 times 0.2.0's, or about 400 ns a flow. **It is missed.** This entry has the
stages and the labels, and others have [the path](cheaper-flows.md), [the shards](applying-steps.md) and [the questions](callers-cost.md). [A later section](#release-040-against-020) has the ratios.

`leasemap bench` now measures a whole cycle by default. No quicker form agrees with it yet: `--duration 215s` covers the late leases alone, and gave a lower ratio.

## Stages

Each column is one `perf` profile in ns a flow, taken while a redeploy's late leases arrive. The machines differ, so only the labels' change is a gain.

| Stage | Before: three 4-core VMs | After (a99d057): one 32-core VM | Budget |
|---|---|---|---|
| Receive and reply | 90 | 119 | 105 |
| Replicate, sync and apply | 172 | 150 | 80 |
| Scheduler, monitor thread and the rest | 86 | 108 | 30 |
| Look up and count | 95 | 69 | 55 |
| Index | 46 | 38 | 30 |
| Correct | 21 | 48 | 25 |
| Shards | 35 | 34 | 15 |
| Queries | 62 | 50 | 25 |
| Labels | 229 | 51 | 20 |
| Garbage and snapshots | 47 | 34 | 15 |
| All | 883 | 701 | 400 |

## Labels

| Change | Gain by itself |
|---|---|
| A live log passes over blocks that lack notes, and only a replay joins them again (c3afd0f) | 192 ns a flow in a redeploy. At the full load 299 of 300 new callers were labelled in 15 s, where 158 had been |
| The fleet is restless only if a quarter of its addresses have strays too (a99d057) | With the gateway in the redeploy, 94% of ghosts are labelled at 350,000 flows a second. Twelve pairs of runs on drawn and churning fleets were alike |
| A question about a middlebox asks only for the ways through one, and the judge skips questions that have timed out (6fea380) | At the full load with the gateway, 225 of 300 new callers were labelled, where none had been. Queries took 1.2 s at p99, and not 3.8 |

With the gateway at the full load, the judge then spent over half a core on 1.8M pairs, a third of it on keeping them in sorted lists. It fell behind, and so named no ghost. [The changes since](ghosts.md#cost) have their own table.

Two wrong guesses:

- **Flows that were passed over do no harm, since more will come.** A caller that made six calls, and then shared its pair with a ghost, was labelled a ghost
  after control's leader was killed. The judge now names no ghost in a range that has such flows in open windows (ecba5bc).
- **The new rule calls 5% of the new callers ghosts.** The grader counted a true ghost on another way of the same pair. By their own ways, none of 471 was one after 5 s.

## What scopes, parking and holds cost

cfd8dc30, which has them and the other changes since, ran in turn with b3e646f6 on a 32-core AMD EPYC VM that ran nothing else. Each used its own
`leasemap bench --rate 5000000 --warmup 110s --duration 215s`, which covers the costliest third of a cycle. All six runs were exact in 22 windows, with no refusal.

| Run | Flows per server CPU-second | Cores | Peak RSS, MiB | New edges at p99; at worst, ms | Queries at p99; at worst, ms | Acknowledged at p99, ms |
|---|---|---|---|---|---|---|
| b3e646f6, 1 | 2,059,854 | 2.43 | 1,245 | 680; 739 | 10.0; 44.1 | 49 |
| cfd8dc30, 1 | 1,911,820 | 2.62 | 1,303 | 700; 802 | 9.5; 21.8 | 80 |
| b3e646f6, 2 | 1,889,588 | 2.65 | 1,233 | 700; 774 | 9.7; 44.6 | 51 |
| cfd8dc30, 2 | 1,888,821 | 2.65 | 1,264 | 700; 819 | 9.7; 24.1 | 51 |
| b3e646f6, 3 | 1,941,701 | 2.58 | 1,286 | 809; 915 | 11.6; 36.8 | 160 |
| cfd8dc30, 3 | 1,938,133 | 2.58 | 1,233 | 700; 832 | 10.0; 21.1 | 51 |

The newer median is 1.5% lower, and inside the older commit's range of 9%. So these runs show no change, and could not show a small one.

## Release 0.4.0 against 0.2.0

Commit c0ff25c alternated with 2c14773, three runs each of a whole cycle: `leasemap bench --rate 5000000 --warmup 110s --duration 410s --seed 2701`.
**It takes 1.05 times 0.2.0's flows per CPU-second, and the target is 1.5.** [The journal](cheaper-flows.md#where-it-stands) has the cost by stage.

| | 0.2.0 | c0ff25c | Target |
|---|---|---|---|
| Flows per CPU-second | 2.14M, 2.14M, 2.11M | **2.31M, 2.25M, 2.22M** | 3.2M |
| Acknowledgement, p99 | 27 to 28 ms | 51 to 66 ms | 100 ms |
| New edge, p99 | 0.70 s | 0.70 to 0.72 s | 1 s |
| Correction, p99 | 1.28 to 1.32 s | 0.83 s | 1 s |
| Callers, p99 | 7 ms | 8 to 10 ms | 50 ms |
| Peak memory | 1,021 to 1,037 MiB | 1,344 to 1,356 MiB | 1.5 GiB |
| Bytes a flow a copy, all writes | 19.7 | 19.0 | 20 |

No run had a refusal. One cycle on three 4-core VMs without TLS had `--heavy-from 330s` too. Callers took 40 ms at p99, but **acknowledgements 127 ms and corrections 1.14 s**, and a node reached **1.9 GiB**.
Six of the twelve kinds of heavy question **missed 500 ms** at their worst of eight, which was up to 1.75 s.

Shorter runs leave out the labels' cost, and include the opening of standby streams. These are three each at e00da2e, with `--warmup 10s --duration 30s`, side by side on tmpfs:

| Flows per CPU-second | 0.2.0 | e00da2e | Target |
|---|---|---|---|
| `--rate 5000000 --batch 10000` | 3.05M to 3.34M | **2.79M to 2.94M** | 4.5M |
| `--rate 1000000 --shape json` | 0.29M to 0.32M | **0.41M to 0.44M** | 0.6M |

At that commit one machine did not hold `--rate 25000000`.

## Release 0.4.1 against 0.4.0

Commit 88a550a, which has most of 0.4.1's fixes, alternated with 66138be on a 32-core machine, three runs each of the whole cycle above.
All six were exact, with no refusal. **The fixes cost 17% of the flows per CPU-second;** which of them do has not been profiled.

| | 0.4.0 | 88a550a |
|---|---|---|
| Flows per CPU-second | 2.31M, 2.23M, 2.26M | 1.88M, 1.78M, 1.91M |
| Acknowledgement, p99 | 51 ms | 49 to 52 ms |
| New edge, p99 | 0.68 to 0.72 s | 0.68 to 0.70 s |
| Correction, p99 | 0.83 to 0.88 s | 0.86 to 0.91 s |
| Query, p99 | 8 ms | 15 to 18 ms |
| Final | 103 s | 103 s |
