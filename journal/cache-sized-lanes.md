# The flow's path after 0.6.0

## Problem

At f2bf64fc a whole cycle of the main job took 774 ns a flow, against a floor of 230. About 490 of a calm stretch were on the flow's own path, by `perf record -a`:

| Stage | ns a flow | Floor | What the profile showed |
|---|---|---|---|
| Look up, count and drain | 145 | 39 to 43 | A pass over all flows for each of seven sums; 15 steps of search for each flow to a range; two sorts of 170,000 rows |
| Index | 64 | 22 to 28 | Each record was stored at a random place in 13 MB |
| Replicate, sync and apply | 135 | 34 to 46 | Every replica opened each batch's columns, for its first flow's time |
| Receive and reply | 83 | 80 to 91 | The kernel has 55 |
| Scheduler | 36 | 10 to 13 | |
| Labels | 29 | | |

The fleet's profile had another cost. A correction is paid for each event, block and log, whatever the rate. Passes took 170 ns a flow there, a third of it in `pread`, and a fifth in listing no changes.

## How it was measured

The machine had 32 Xeon cores, and other work kept 60 to 200 threads runnable. The same loop varied by a third from minute to minute. So a throwaway harness ran the old join and the new in one process,
block by block in turn, on the simulated fleet's own batches and leases in a redeploy. It gave each one's median CPU time, and compared a checksum of all their deltas and notes. Those always agreed.
Figures marked † are one function's share of a profile, before and after.

## Changes

| Change | ns a flow by itself | |
|---|---|---|
| A replica reads a batch's first flow only if that may be its run's first (22e5f7e0) | 14 to 1 † | The only work found that followers did in vain. The rest of an apply is the state that a new leader needs |
| A source and its run are fetched whole, before a batch or a count (f0390df8) | 1,100 to 860 ns a batch on each replica, or 3 a flow; and 1 for counts | |
| A batch's marks are checked in one pass (0b2222e9) | 4.4 to 1.4 † | |
| The index is sorted in 64 lanes, each in the cache, and written from there (0fec6773) | Storing 38 to 24, and counting no dearer | |
| Lanes gather on a stage, and leave it in runs (the same) | Filling them 21 to 14 † | The queues of hops use them too |
| Marked flows are listed once, for all sums (the same) | 14 to 6 † | |
| A guide to the ranges; one range of a scope needs no search; no copy of an address just stored (the same) | 2, 3 and 4 † | |
| Rows are sorted by callee, and then only where they are out of order (the same) | Draining 37 to 30 | |
| An unlisted address is known at its home; offsets and ordinals are prefetched (aee5f148) | Counting `strangers` 230 to 167, and `ipv6` 214 to 175 | Before it, neither had gained |
| A seek that stays where it is lists no changes (9867f7a4) | About 36 on the fleet, by its profile before. Not measured there after | It copied each of 60 sources' partitions for each block |
| Up to 256 bits a bucket say which addresses a block has, and not 64 (93b22515) | Correcting 5.2 to 3.3 with 3.5 million addresses. None in the main job, whose bits were exact | It takes up to 24 bytes more for 32 to 64 open flows: 14 MB a node at 1.5M a second |
| The slots are loaded in a loop of their own (80fe28b4) | None here. **Not measured on EPYC,** where that load took 25 on the fleet in spite of the prefetch | |
| A frame takes the spare that fits best (e637cf9c); a snapshot is not copied twice (25f42c70) | Not timed. By the profiles, up to 2 each, and garbage | |

All together, in the harness, with 830,000 flows a block:

| ns a flow | Count | Drain | Store | Correct |
|---|---|---|---|---|
| `clusters`, with 5% witnesses | 132 to 108 | 37 to 30 | 41 to 28 | 11 to 10 |
| `strangers` | 239 to 177 | 28 to 27 | 70 to 54 | 9 to 9 |
| `ipv6` | 214 to 175 | 29 to 26 | 38 to 25 | 9 to 8 |
| `churn`, before aee5f148 | 121 to 93 | 94 to 87 | 41 to 24 | |

One pair of clusters ran side by side, f2bf64fc with and without these commits, at 1.5M flows a second from 110 s to 185 s, with their files in memory. Both were exact. Count went from 153 to 130, correct from 116 to 82, index from 64 to 52,
replicate from 223 to 205, receive from 69 to 63, and labels from 89 to 84. **The whole was no cheaper in that pair,** 1,376 against 1,422, since the outage judge's followers joined in on one side and took 140 more.

## Not kept

| Option | Result |
|---|---|
| A profile-guided build | 2.3% and 0.7% in two pairs at 1M a second, where pairs differ by 3% from noise. It takes 2 MB more, and 3 CPU-minutes to compile every dependency again |
| Prefetching into the second-level cache | Nothing |
| Loading each slot in the loop that hashes, with no prefetch | 25 ns worse. The processor overlaps few misses in a loop of 30 instructions |
| Hashing and prefetching 16 flows at a time | 2 less in the prefetch, and as much more around it |
| One large table of hops, with no queues | Counting 11 more, and draining 8 less. So a lasting dictionary of hops would spare only the filter and the sort, about 12, and was not built |
| Lanes as linked pages, with prefetches ahead of each | Their stores still missed, and held up all later ones |
| A question confirms the clock with the quickest voter alone, and with all once a tick | 0.05 cores less in one pair at 200 questions a second, and 0.03 more in the other. A dead voter would hold questions for 100 ms |
| CRC-32C with AVX-512 | The one library that has it turns it off, as no quicker |
| Reading the index through a mapping | Not built. Its pages would count as the node's memory, and a bad sector would be a signal |

The wrong guess was [the last round's](cheaper-flows.md#perfect-hashing), that only instructions count. Here a loop that stays in the cache runs at ten a nanosecond, and the dearest lines of the join are misses. Stores are the worst, since they retire in order.

## What stands in the way

| | ns a flow | Why |
|---|---|---|
| The kernel's read and reply for each batch | 50 | The floor has them too. Only larger batches help |
| Copying and summing each entry for three copies | 55 | An entry is summed eight times and copied nine: as it is gathered, by Raft, four times by the kernel, and into each node's aligned buffer. The sums are 15 of that, at 10 GB/s |
| What is paid by the second | About 55, or 0.27 cores | Small frames, syncs and the scheduler. At 250,000 flows a second replication still takes 0.22 cores. With the row above, that is why it is several times its floor. Nothing in its profile belongs to the shape `clusters` |
| The join | 165 | No loop has over 10. Two lookups and the labels' filter miss the second-level cache, and the rest is some 25 passes over each flow. Vector code would halve those, and be a second copy of each |
