# The cost of stage 1

## Problem

After [the redesign](join-redesign.md), `--shape clusters` cost 27% more CPU than 0.2.0 did on the plain fleet, where the target was 10%.
Side by side at 3M flows a second on a busy VM, the nodes used 66 CPU-seconds against 52, and the join 25 against 17. A twentieth of the flows go to
ranges, and their lookups took 3 of those 8. The rest was small and spread over queries, shards and the sources' progress.

Where corrections are many, a pass spent its time on cache misses: each late lease was looked up again for every block that it changed.

## Options

Figures are CPU-seconds in profiles of `BenchmarkSecond`, one run each and side by side on a busy VM. A difference under a fifth means nothing.

| Option | Before | After | Kept |
|---|---|---|---|
| Cut the IPv4 ranges into stretches, and search for a chunk's addresses in step (be72251). It replaces a cache of the trie's answers, which 10,000 ranges overran | 3.3 | 1.0 | Yes |
| A prefetch instruction for the slots, in place of a loop of loads (2b93c02). With the comparisons that follow | 1.3 | 0.5 | Yes |
| Branch only on a collision when summing, in 64 sparse tables (be72251). The whole drain | 2.3 | 1.7 | Yes |
| Keep verdicts for a whole pass (2b93c02). In ns a flow to move, for `clusters` and `hot` | 32, 270 | 25, 279 | Yes. `hot` is bound by its rows |
| Work out each slot's place and load it in one loop. Fewer misses then overlap | About 3 | 4.5 | No |
| Prefetch both ends before comparing either | 0.8 | 1.1 | No |
| Prefetch the listings of IPv6 addresses | 2.7 | 2.7 | No |
| Queue moves as counts are queued, for `churn` | 3.2 | 3.0 | No |

[Performance](earlier-figures.md#networks-ranges-and-late-leases) has the whole cluster's figures. They show no gain in CPU: the gap
is still 28%. Meanwhile passes came closer together, and counting began to take notes for the labels on ghosts; neither was timed alone.
Three fifths of the gap is now outside the join.

## The order of a pass

A pass that ran over gave way to a new one, which again began with the newest indexed blocks. Under a lasting burst the older ones would
wait until they held settling back. This was found by reading. Blocks now go by how long they have waited, and a pass gives way after 2 s
in place of 3 (44f3776). Light passes start 0.6 to 0.7 s apart. They were 0.3 to 0.7 s apart in the measured runs at 403d8f7.

## What is left

With `--shape churn` every lease changes 180 blocks, and a pass reads most of their indexes. Moving takes about three quarters of a core on each
node, nearly all on the one worker that indexed the blocks before the first lease came. The shards and queries take more than the join does.

Another worker can't help, since an index's ids belong to its owner's table. Two ways out have not been measured: indexes that any worker
can read, and sorting one step on another lane while the next is moved. Sorting is a tenth to a fifth of a pass.
