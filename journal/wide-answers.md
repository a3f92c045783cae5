# Memory that follows the answer

**The problem.** When 20 services scanned every port of 10 gateways, `/v1/hops?limit=1` took 14 s and a node 2.6 GiB. A 7-day series for a service with 216,000 callers came back empty, with a warning that flow logs were behind. In both, shards built a row for everything that might be shown, and the asker threw nearly all away.

## Choices

**Edges are summed whatever their port.** Only hops and explanations need ports. For other questions a scanned gateway is one path, not 65,535. A file's footer keeps two bytes for each port, in place of a whole path.

**Shards rank their own hops.** Hops need no collapsing, so a shard adds up sorted lists, a slice of about 260,000 rows at a time, and keeps the first `limit`. The slices are cut at keys that are sampled from the files' indexes and the windows.

| Option | Why not |
|---|---|
| Send all hops, packed, and merge them as streams | 50 MB for one row of answer, and more with each scanner. |
| Page through the keys from the asker | Each page would have to see the same cut of the moves. |
| Keep `limit` ports of each pair, which needs no names | 1.2 million rows at the default limit, since every hop of a scan has one flow. |
| **Rank in the shard, by the answer's own order** | Chosen, and the only one built. |

That is exact only while no two hops add up to one row. They do if a service has had two roles, or if shards were added within the range. So parts list their parties, and the asker asks again for such a service whole; a range over two eras has no limit.

**A series is read in two rounds.** The first finds the busiest pairs, and the second reads the totals and those pairs' points. So there is no limit left to reach. Flows that arrive between the rounds are in the points, and may be of a pair that the first did not see.

**Large files take turns.** With the questions fixed, the scan's node still peaked at 3.7 GiB and hops took 2.8 s, because all six shards built their files at once. One at a time, it was 1.6 GiB and 1.0 s, in single runs on a busy machine. Building a file as a stream would bound it further, but its rows are stored in two orders.

**No table is sized by the highest id.** Sealing cleared one for each minute, which was 11% of a replay's CPU at 260,000 names. They are now paged. A replay that outruns sealing by a day writes hours without their minutes.

## Left open

- A port scan's hops with `limit=0`, or over two eras, still take memory by the hop.
- One shard's share of a minute is built in memory, at up to 400 bytes a row.
