# Placing hops: by the whole hop, or by callee

**Problem.** Hashing the whole hop spreads rows evenly, but every question asks every shard. Placing by callee lets one shard answer most questions, if the hot callees are split. Both were built and measured.

**The alternative** is in commit 78d56e9, behind `LEASEMAP_HOT_CALLEES`; e72894e removes it.

- A plain callee's hops live on one shard. A middlebox is split by port, so the hops that one route leads to a backend stay together. Splitting the gateway by the whole hop would have made every question about a routed service ask all shards.
- `(unattributed)` and the 14 other plain callees with over 0.5% of the rows are split by the whole hop. They were listed from an earlier run, as a perfect and free detector would have. So this is the alternative at its best.
- A question about callers asks the callee's shard, and those of the ports routed to it in the range or the hour before. If a proxy turns out to relay there, it asks all.

**Measured** with `bench --progress stated` for 50 s, on one shared 32-core machine at a load average of 65 to 165. The two arms of a row ran at the same time. Latencies mostly show the machine. Each cell is whole hop / by callee.

| Nodes, shards | Flows/s, queries/s | Server cores | Busiest shard's rows over the mean | Shard reads a query | Query p50, ms | Query p99, ms |
|---|---|---|---|---|---|---|
| 3, 6 | 2M, 200 | 1.76 / 1.73 | 1.01 / 1.12 | 6.7 / 1.7 | 3.3 / 3.4 | 191 / 270 |
| 3, 6 | 500k, 500 | 1.80 / 1.70 | 1.01 / 1.09 | 5.9 / 1.3 | 2.1 / 1.9 | 9.2 / 8.9 |
| 12, 6 | 500k, 500 | 5.05 / 4.46 | 1.03 / 1.11 | 6.1 / 1.8 | 4.6 / 3.3 | 21 / 18 |
| 12, 24 | 500k, 50 | 4.53 / 3.91 | 1.05 / 1.50 | 53 / 11 | 5.6 / 3.8 | 21 / 21 |
| 12, 24 | 500k, 500 | 6.55 / 4.61 | 1.04 / 1.58 | 25.6 / 4.1 | 5.6 / 3.2 | 21 / 17 |
| The same again | | 5.78 / 4.19 | 1.04 / 1.53 | 25.3 / 4.1 | 11.9 / 6.3 | 214 / 147 |

Reads are all that the shards served, the canaries' polls included, over the readers' queries; that inflates the row with 50. Every run was exact. After each, the answers for 451 callees, among them all that a middlebox relays to, equalled the whole graph's rows. The figures are from before the query's retry loop was rewritten; the committed port passed one more such run.

**Why the whole hop stays.**

- At three nodes the gain is 2% to 6% of CPU, since all reads are local. No row shows a clear gain in p99.
- The gain grows with remote reads: 12% at twelve nodes, and up to 30% with 24 shards. But that row has one query for 1,000 flows, where Kestrel has one for 25,000 and an incident one for 2,500.
- The hard part is not built. A retraction must go where its flow was counted, so a detected hot set must be logged by window, agreed by all logs, and kept for as long as history. A hot key that moves every 20 s would outrun it.
- With 24 shards the busiest already has half as much again as the mean.
- Questions about callees, blast radius and possible callers still ask every shard, and the unattributed share of a narrowed answer covers only the shards that were asked.

By callee is the better design for many shards under many queries. Short of that, keep shards few: twelve nodes with 6 shards and whole hops cost little more than with 24 by callee.
