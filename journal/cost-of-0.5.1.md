# What the fixes of 0.5.1 cost

[Three alternating runs](../docs/performance.md#against-release-050) against 0.5.0 show no cost in CPU or waits, and about 60 MiB more at the median peak of memory.
They end at b5f5ea6d, before the fixes to relays' verdicts, listings and zones. They have no failed flows, witnesses or faults, so they say nothing of availability.

Three more pairs, up to d2b79eeb, have 2% failed flows and 5% witnesses, and lose the control leader for 40 s. Ingest was as available as in 0.5.0.
The nodes took 37% more CPU at the median, and queries 2.6 times as long at p99. Up to 34 of 26,000 answers were stale or partial, where none had been.
In one run a node's memory rose by 950 MiB within the first 40 s, before the fault. No profile was taken, so the causes are not known.

Memory is still rising after 410 s in both releases; see [k-1](bug-k-1.md).
