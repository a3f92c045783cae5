# Live windows: sorted rows, pinned by readers

## The problem

Every node applies about a million changed rows a second to some 16 windows of 300,000 hops, and answers up to 2,000 questions a second from them. Applying, sealing and reading together have about 0.15 of a core. A whole-graph read takes tens of milliseconds and must not hold up the log.

## Choices

**One sorted slice a window.** Changes arrive sorted, so applying is a merge in place, and the callers of a service are adjacent. A hash table would need a second index for reads. The slices hold no pointers.

**Readers pin versions and take no lock while they read.** Apply changes a window in place if nobody has it pinned, and otherwise copies it first. A snapshot is one more reader. A read-write lock would let one whole-graph read stall the log; always copying would move 800 KB for each change.

**Collapse at each read, backwards from the callee.** Stored edges would have to follow every correction of a proxy's hop and every late route. A question instead walks the routes and the proxies' hops backwards to the few key ranges that can reach its callee, and follows only those.

**Cache by what can't change.** The final part of a range and the hour's look-back are cached for each service. A key names its windows and, for those that are not final, their versions, so nothing is ever invalidated.

**Spilled windows are scratch.** Replicas seal at different moments, so they would not agree on spill files, and those could not be repaired from a peer. Snapshots copy the spilled rows, the files are never synced, and a restart rebuilds them. The price is that a snapshot grows for as long as windows are held.

## What went wrong

The first version took 2.9 ms a shard for the service with 9,000 callers, about 110 ns a row. The table that sums rows hashed with the same multiplier as the function that assigns hops to shards, so one shard's rows, which all agree on that hash, crowded into a part of the table. Another hash, and trying the next row before hashing at all, brought it to 0.25 ms.

With a lease source down, nothing settles, and at first nothing that was open was cached, so every question read an hour of spilled windows for its look-back. Relays don't depend on routes, so that part is now cached in pieces of ten minutes.

## Measured

`go test ./internal/shard -run xxx -bench 'Apply|Snapshot|LastFive|HeldOpen'`, on a shared 32-core AMD EPYC VM. **One shard of six** of a synthetic Kestrel load, so a node that reads its own six pays six times as much. The reads are over the last 5 minutes. Cold means that no digest is cached; the files are in the page cache. The same few windows are read again and again, which flatters the processor's caches.

Applying takes 23 ns a row, decoding included, in steps of 27,000 rows. Encoding a snapshot of 16 windows takes 6 ms.

| ms a shard | Healthy: warm | cold | 83 minutes held open: warm | cold |
|---|---|---|---|---|
| callers of the service with 9,000 | 0.28 | 1.7 | 0.46 | 20 |
| callers of a small service | 0.003 | 0.12 | 0.016 | 6.2 |
| callees of a service | 0.23 | 0.41 | 0.97 | 1.7 |
| unresolved edges at the gateway | 0.22 | 0.70 | 0.56 | 33 |
| a series for each of the 9,000 callers | 10 | 12 | 9.1 | 30 |
| the whole graph | 23 | 101 | 30 | 38 |

With 83 minutes held, the shard kept 44 MB of rows in memory.

In one run of `leasemap bench --rate 2000000 --batch 500 --duration 200s`, on the same machine while it was busy, a profile of one node over the last 30 s gave 0.032 of a core to applying, 0.042 to reading and 0.010 to sealing. All 21 final windows were exact.

## Left open

- Callees of a service scan every open window whole. Only history has an index by caller.
- While windows are held for most of an hour, the first question about each service reads them all from disk.
- Corrections were measured only as part of that whole run.
