# Live windows: sorted rows, pinned by readers

## The problem

Every node applies about a million changed rows a second to some 16 windows of 300,000 hops, and answers up to 2,000 questions a second from them. Applying, sealing and reading together have about 0.15 of a core. A whole-graph read takes tens of milliseconds and must not hold up the log.

## Choices

**One sorted slice a window.** Changes arrive sorted, so applying is a merge in place, and the callers of a service are adjacent. A hash table would need a second index for reads. The slices hold no pointers.

**Readers pin versions and take no lock while they read.** Apply changes a window in place if nobody has it pinned, and otherwise copies it first. A snapshot is one more reader. A read-write lock would let one whole-graph read stall the log; always copying would move 800 KB for each change.

**Collapse at each read, backwards from the callee.** Stored edges would have to follow every correction of a proxy's hop and every late route. A question instead walks the routes and the proxies' hops backwards to the few key ranges that can reach its callee, and follows only those.

**Cache by what can't change.** The final part of a range and the hour's look-back are cached for each service. A key names its windows and, for those that are not final, their versions, so nothing is ever invalidated.

**Spilled windows are scratch.** Replicas seal at different moments, so they would not agree on spill files, and those could not be repaired from a peer. Snapshots copy the spilled rows, the files are never synced, and a restart rebuilds them. The price is that a snapshot grows for as long as windows are held.

**One cut of the moves.** A move takes flows from a hop in one shard and gives them to a hop in another. The fault test found 11 to 41 answers a run that had read one shard before a move and another after it, and so counted flows twice or not at all. Now a part lists each log's last move, and a shard that is ahead is asked again to leave its newest out. It keeps 15 s of them encoded, so applying pays only for a copy. Counts in flight need no cut, because `as_of` covers them. The control log could name a cut beforehand, but every correction would then show about half a second later, and every read would pay for undoing. Waiting for the shards to agree would never end with 64 logs. Leaving moves out took 5% of the questions' CPU outside a redeploy. With 24 local nodes it took 1.6 s of 154 s of all CPU, and 0.9 s once evidence was copied only for a move that changes it. A question that follows from another, such as those for possible callers, starts from the cut that the first agreed on, and so takes one round.

**An index for the look-back.** Half of the questions are the first in 10 s about their service, and each opened a dozen files in each shard. Now a shard keeps when it last saw each pair, in 1 MB, and the newest five minutes' rows by callee, in 2 MB. Rebuilding a whole-graph digest every 10 s was estimated to cost more than the reads that it would save.

## What went wrong

The first version took 2.9 ms a shard for the service with 9,000 callers, about 110 ns a row. The table that sums rows hashed with the same multiplier as the function that assigns hops to shards, so one shard's rows, which all agree on that hash, crowded into a part of the table. Another hash, and trying the next row before hashing at all, brought it to 0.25 ms. The hash is now gone: every source lists a path's callers in order, so a sorted chain for each path finds the row. That took a third off a whole-graph read.

With a lease source down, nothing settles, and at first nothing that was open was cached, so every question read an hour of spilled windows for its look-back. Relays don't depend on routes, so that part is now cached in pieces of ten minutes. That still left 17 ms a shard for the first question about each service, which at 200 questions a second is several cores. So the index of last sightings now goes on into the windows that are held, and that question takes 0.02 ms.

A decoder for varints without branches gained nothing: 13.9 ns a row against 14.6. It traded two mispredictions for about 80 instructions, on cores that other work shares. A format of one 32-bit word a row takes 3.5 ns, for 4.06 bytes a row against 3.68, so steps use that. History keeps the varints.

## Measured

All on a 32-core AMD EPYC VM that others were using, at load averages of 50 to 100, so only figures that were taken together compare.

**Applying.** The steps that one node got in 75 s of the Kestrel load were replayed, alternately into both builds. A row took 52 to 53 ns before, and 28 to 32 ns after the word format, a seek without branches, and leaving emptied rows in place until they are an eighth of a window. Most of those rows were counts. Corrections gain more: in two live clusters at 1.5M flows a second, profiled together, applying took 0.79 s and 0.38 s of 10 s, though they were not at the same point of a redeploy. What is left is the merge itself, about 20 ns. Inlining its seek gained nothing.

**Corrections.** A replay of one node's steps from 110 s at 5M flows a second showed that moves were a tenth of the rows and over four tenths of the time. A move changes one row in 60, and each new row pushed the rest of its window along. Now a new row moves only those up to the next emptied one.

| Thread CPU, ns a row; two runs, side by side | Counts | Moves |
|---|---|---|
| Before | 24, 27 | 161, 174 |
| Sixteen binary searches at a time for moves | 23, 23 | 158, 155 |
| That, and filling gaps (commit a08e834) | 24, 24 | 129, 138 |
| Filling gaps, and a plain walk | 25, 24 | 116, 125 |

The guess was that searches side by side would hide the cache misses. At that density the processor's own fetching ahead does better, and for counts they took 38 ns. They are kept for changes of under one row in 256, which is what many small logs send: with 24 local nodes at 1.5M flows a second, applying fell from 17.0 to 11.4 s of a 30 s profile. The first version of the gaps counted a zero that had come back to life as still there, looked for gaps to the end of the window, and doubled the cost of counts in `-bench ManyLogs`.

**Reading.** `go test ./internal/count/shard -run xxx -bench 'LastFive|HeldOpen'` runs **one shard of six** of a synthetic Kestrel load, over the last 5 minutes. Cold means that no digest is cached; the files are in the page cache. The same few windows are read again and again, which flatters the processor's caches.

| ms a shard | Healthy: warm | cold | 83 minutes held open: warm | cold |
|---|---|---|---|---|
| callers of the service with 9,000 | 0.65 | 1.2 | 0.72 | 0.97 |
| callers of a small service | 0.007 | 0.017 | 0.021 | 0.020 |
| callees of a service | 0.48 | 1.4 | 2.5 | 2.5 |
| unresolved edges at the gateway | 0.47 | 0.89 | 0.60 | 0.68 |
| a series for each of the 9,000 callers | 19 | 19 | 15 | not repeated |
| the whole graph | 30 | 51 | 48 | 31 |

**Holding windows open.** With 83 minutes held, a shard's live heap was 44 MB, and 48 MB after a restore, so about 280 MB a node. Its snapshot was 89 MB, took 1.4 s to write and 2.4 s to restore. It is written a window at a time and off the group's lane, so applying goes on meanwhile. No real cluster was held open for that long.

## Left open

- Callees of a service scan every open window whole. Only history has an index by caller.
- A change to a window that has long been held makes the index of held windows start again. Until it is done, the first question about each service reads the spills, at about 17 ms a shard for 83 minutes. So does any question about one caller or about the edges through a middlebox.
- [A step costs its own rows](own-rows.md) has what changed for very large windows, and [a step costs the bytes of its window](applying-steps.md) replaces the merge.
- Late rows are copied into every snapshot until retention ends. They are summed by the hour only after a day.
