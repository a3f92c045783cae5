# History: a file a minute, collapsed at sealing

## The problem

Thirty days must fit in 20 GB a copy, with single windows for the last day, and answer for one service in under a second. The day is what costs: 8,640 windows of 300,000 hops are 2.6 billion rows. Stored by callee and by caller at about 3 bytes each, that is 15.5 GB before any roll-up. This is arithmetic; a file for each window was not built.

## Choices

**Six windows share a file, and so their keys.** A row is one key and six counts. The counts of a hop are close to each other, so the row keeps the least, and only as many bits as the spread needs. A minute of one shard is 790 KB, which is 1.3 bytes for each row of a window in each of the two orders. It also means a sixth of the files, syncs and names in a snapshot. The price is up to six final windows kept in memory, where the log and the snapshot already make them durable.

**Collapse when sealing, and keep the hop beside the path.** A sum of hops can't be collapsed later: a route or a proxy's backend may have changed within it. Keeping edges and hops apart would double the rows. A path depends only on the middlebox and port that a hop entered by, so a row is keyed by path and caller, and hops, edges, relays and edges through a middlebox are all projections of it.

**No general compressor.** Over a whole minute file, `gzip` saved 14% and `xz -9` 19%. On 1 KB blocks they would save less, and every lookup would pay. Hand packing also keeps the bytes the same across library versions, which repair from a peer relies on.

**Only two grains for readers:** windows, then hours. Ten-minute and day files are there only to bound how many files a range takes: 77 over three days at worst, and one more for each further day.

**No open files are kept.** Footers are cached, and a file is opened for each read. A cold question about a small service over the last 5 minutes and the hour before took 0.12 ms a shard, which did not justify counting references to descriptors.

**Each replica seals for itself,** with no log entry. The input is fixed once a window is final, so the bytes agree. The seeded test crashes replicas and checks that a file written again is the same.

## Measured

`go test ./internal/count/shard -run xxx -bench ThirtyDays`, on a shared 32-core AMD EPYC VM, with the files in the page cache and no footer or digest cached. It writes every file of **one shard of six**, and sizes are that times six. The load is synthetic: 330,000 hops of which about 300,000 are in any window, 50M flows a window, Zipf callees and counts, Poisson noise. The set of hops does not drift over the month, which flatters the hour and day files. Roll-ups are drawn for their span, not summed from minutes.

| Files | Count a shard | GB a copy |
|---|---|---|
| minutes | 1,500 | 7.11 |
| ten minutes | 150 | 0.45 |
| hours | 720 | 2.48 |
| days | 29 | 0.11 |
| all | | 10.14 |

| Over nearly 30 days, with ragged ends | ms a shard | Six, one after another |
|---|---|---|
| callers of the service with 9,000 | 28 | 170 |
| callers of a small service | 4.3 | 26 |
| callees of a service | 4.4 | 26 |
| the whole graph | 271 | 1,630 |

Sealing a minute takes 61 ms a shard (`-bench SealAMinute`), 0.006 of a core for six. All shards reach the end of a minute together, so they take turns over six seconds.

## Left open

- Reads from a cold disk were not measured. The long range opens about 90 files a shard.
- Late rows stay in the snapshots, and have no files. After a day they are summed by the hour, so a probe whose clock stays an hour behind leaves about 9,700 windows of them, and not 259,000.
- The disk budget drops whole hours, oldest first. Dropping detail first would keep more days, but every shard must agree on the grain without asking the others.
