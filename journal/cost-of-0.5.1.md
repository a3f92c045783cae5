# What the fixes of 0.5.1 cost

[Three alternating runs](../docs/performance.md#against-release-050) against 0.5.0 show no cost in CPU or waits, and about 60 MiB more at the median peak of memory.
They end at b5f5ea6d, before the fixes to relays' verdicts, listings and zones. They have no failed flows, witnesses or faults, so they say nothing of availability.

Memory is still rising after 410 s in both releases; see [k-1](bug-k-1.md).
