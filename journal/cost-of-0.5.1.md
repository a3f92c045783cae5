# What the fixes of 0.5.1 cost

[Three alternating runs](earlier-figures.md#against-release-050) against 0.5.0 show no cost in CPU or waits, and about 60 MiB more at the median peak of memory.
They end at b5f5ea6d, before the fixes to relays' verdicts, listings and zones. They have no failed flows, witnesses or faults, so they say nothing of availability.

Three more pairs, up to d2b79eeb, have 2% failed flows and 5% witnesses, and lose the control leader for 40 s. Ingest was as available as in 0.5.0.
The nodes took 37% more CPU at the median, and queries 2.6 times as long at p99. Up to 34 of 26,000 answers were stale or partial, where none had been.
In one run a node's memory rose by 950 MiB within the first 40 s, before the fault. No profile was taken, so the causes are not known.

[The same runs at 91d416e2](earlier-figures.md#against-release-050), with another seed, cost more: 84% more CPU at the median, queries 3.6 times as long at p99, and 550 MiB more at the peak.
Nearly all of the added CPU came from the 40th second to the 120th. Ingest and new edges were as available as in 0.5.0. The seed and the later fixes were not told apart.

Three whole cycles at 5M flows a second, with seed 2703, alternated c097749f with 15262c6a. All were exact, with no refusal. The third pair had a busy host.

| | 0.5.0 | 15262c6a |
|---|---|---|
| Flows per CPU-second | 1.94M, 1.89M, 1.47M | 1.91M, 1.78M, 1.41M |
| Acknowledgement, p99 | 76, 83 and 120 ms | 104, 80 and 185 ms |
| New edge, worst | 0.96 s | 1.17 s |
| Correction, p99 | 857, 809 and 962 ms | 857, 857 and 908 ms |
| Query, p99 | 12.3, 12.6 and 23.2 ms | 13.4, 14.6 and 24.5 ms |
| Peak memory of a node, MiB | 1,368, 1,384, 1,366 | 1,403, 1,422, 1,431 |

Memory is still rising after 410 s in both releases; see [k-1](bugs/k-1.md).
