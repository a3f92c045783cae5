# The cost of the judge

## The problem

In a whole cycle of the main job at 5 million flows a second, the judge took 165 of 1,136 CPU-seconds, and made about 110 of 261 GB of garbage. That is 5.5 s for each window of 500,000 rows.
At [the fleet load](where-the-time-goes.md) it took 6.2 of 40 cores, and answers were stale for its sake.

| Part, in CPU-seconds | The main job, 300 s | The fleet load, 20 s |
|---|---|---|
| Reading the shards | 28 | 8 |
| Making inputs | 62 | 37 |
| Screens | 32 | 15 |
| Final steps | 21 | 53 |
| Services that a screen stopped | 3 | 7 |

**The first guess was that three replicas did the same work.** They did only at times: the main job's windows have 460,000 to 590,000 rows, and followers stood by from 500,000. The cost was one node's twelve reads of each window, each of which copied a row five times and sorted it.

## The floor

A verdict is due 1.5 s after the last, so each window is read about 8.5 times as it fills, and three times later. With 2% failures, nearly every row of it has changed at each read, and most quiet paths have some evidence. So *only what has changed* is nearly all, and a filter at the shards saves little.
At about 20 ns to list a row, 10 to screen it and 150 for a path's final step, a window needs 0.3 s. Those three are estimates, and no bare program was written.

## What each change gains

Windows were saved from two runs, with their leases: 21 of the main job, and 21 of east in `--shape fleet --rate 1000000`. Each was replayed as open, settled and final, with and without failures planted in one service in 25.
The figures are CPU milliseconds for a window, with old and new side by side. **The machine had two to five runnable threads for each core,** so they are up to twice a quiet one's, and vary by a fifth.

| Change | The main job | East |
|---|---|---|
| A shard lists plain flows and rows by port as they are, with no sum, and finds a callee's busiest IPs with no sort | About 90 to 15 for a read, from two runs' profiles at different rates | Not measured |
| Direct rows stay in the shards' runs until their service is packed, and a bitmap of callers replaces their sort | An input: 190 to 123 | 311 to 309 |
| A caller's failures go with its flows, a relay's entries are sorted by key, and the next runs are loaded ahead | 119 to 99 | 269 to 237 |
| The screen takes samples of 32 bytes, and looks up the evidence of small counts | An open step: 81 to 46 | 134 to 200, until its scratch was kept |
| An arena for an unpacked state, a coder that moves an index, and scratch that is kept | A final step: 596 to 438 | 1,508 to 1,031 |
| A name repeats only its caller, and rows are laid out in place | 426 to 413, and a book 5% smaller | 1,032 to 907, and 20% |
| One set of scratch in place of a `sync.Pool`'s one for each core | Garbage of an input: 33 MB to 15 | 63 to 29 |

All together, and with the cheaper cells that came with [the bounds](bounds-of-the-judge.md):

| | An input | An open step | A final step | Writing the book |
|---|---|---|---|---|
| The main job | 259 to 137 | 109 to 50 | 921 to 579 | 275 to 138 |
| Its garbage, in MB | 83 to 16 | 41 to 10 | 305 to 106 | 253 to 91 |
| East | 363 to 317 | 251 to 163 | 2,172 to 1,290 | 931 to 508 |
| Its garbage | 82 to 29 | 85 to 33 | 845 to 208 | 915 to 384 |

`BenchmarkFleet`, three times each, in CPU-seconds: an open step fell from 0.34, 0.36 and 0.42 to 0.17, 0.17 and 0.18, and a final one from 2.3, 2.3 and 2.5 to 1.5, 1.4 and 1.5. Making an input fell only from 0.59, 0.64 and 0.69 to 0.57, 0.56 and 0.59, since its rows come in no order and a shard's come in runs.

**The verdicts are the same.** After each change, old and new gave the same hash of all outages and withheld services after every step of the replays, which had up to 10,736 records, and the same books until their layout changed.

## Lateness

| Showed | Cause | Change |
|---|---|---|
| 220 stale answers in a new cluster's first seconds | Its first watermarks jump from 1970, and the judge rested while its view had none | A view that trails by 50 s gets a pass at once, and a question waits for the first. A later run had six in all |
| Stale answers after the control leader was killed | That node led the judge too. The next read each window, gave up after a second, and read them again | One pass, with no rest. At 1 million flows a second it had a view 1.5 s after the kill, and no answer was stale for it |
| Followers began and dropped the same windows | The main job straddled 500,000 rows. A node that restarted judged until it heard of the size | The limit is 200,000, and it first asks for a view |
| At the fleet load a new leader showed nothing for 50 s | Its first view had 32 windows | After 3 s it makes one of the last 6, which says what it lacks, and then lengthens that |
| A step of minutes, each 10 minutes without finality | All services were judged through 60 screened windows at once, often by the head | Deep passes judge them 8 at a time, so a state keeps about 40 inputs |
| A pass began again after one failed read | | A recent pass that has taken a second is kept through six failures |
| [Judges that went round](bugs/brinks-4.md) when short of memory | Each dropped everything every 10 s | A leader gives way once in 5 minutes, unless it is over its limit. A follower stays away while it has little |

The first two rows are from real programs, one run each. The kill was not played on the old code at that rate, so its cause is by reading and by a test. The rest were shown only on a simulated clock, in `pace_test.go`.

**Costs.** Between 200,000 and 500,000 rows a new leader now starts cold, which takes a few seconds, and an open window is read again at nine times its age in place of three. In a first view of 6 windows, an outage that ended
since the checkpoint may seem to go on until the longer view comes.

## Not built

| Option | Why not, by arithmetic |
|---|---|
| Followers that stay warm, with no head passes | 0.05 of a core and 300 MB each, to spare a second or two of stale answers after a rare fault |
| Screening final windows too, and judging six at a checkpoint | It saves 9% at the main job. What is final would then depend on a screen, and tenancies would read old states |
| No second read of a window that has just ended | 7%, and a page could come 1.7 s later |
| Entries that are made only for a service that is judged | A third of an input at the fleet load, and nothing at the main job. It is the next to try |

## What stands in the way

At 1 million flows a second, with 420,000 rows and without three of the smaller changes, the judge took 20 CPU-seconds in 90 s on the busy machine. That is 2.2 s a window, or seven times the floor.
No line has over 5% of it. Half is the head's reads, at some 200 ns a row in five passes that each miss the cache. In a final step, unpacking and packing are still 44%, and at the fleet load most of that is the callers behind relays, which each cell names again.
