# A flow's cost over a whole cycle

## Problem

Runs of under two minutes end before the first window settles, and so before the labels do any work. Over a whole cycle of five minutes,
release 0.3.0 took two thirds of 0.2.0's flows per CPU-second. The target is 1.5 times 0.2.0's, or about 400 ns a flow. **It is missed.** This entry has the
stages and the labels, and others have [the path](cheaper-flows.md), [the shards](applying-steps.md) and [the questions](callers-cost.md). [Performance](earlier-figures.md#against-release-020) has the ratios.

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
