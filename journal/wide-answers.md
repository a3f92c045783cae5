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

## Runs of heavy questions

One run of `leasemap bench --rate 5000000 --duration 385s --heavy-from 320s --pin 4 --close-delay 2s --seed 16`, at d3ded67. The questions
come one at a time through the second redeploy, and read 5 minutes of flows. Each kind was asked 15 times, so the greatest wait stands in for
the p99. The target is 500 ms. Acknowledgements took 31 ms at p99 over the whole run.

| ms | Median | Greatest |
|---|---|---|
| A service's series | 2 | 6 |
| A service's callees | 12 | 26 |
| The gateway's callers | 66 | 81 |
| Blast radius | 220 | 291 |
| All hops | 234 | 365 |
| Changes, unfiltered | 360 | **523** |
| All edges | 350 | **571** |
| Explain | 208 | **1,210**, which is when its search for raw flows gives up |

With `--scale 2.2 --rate 3000000`, which is 19,800 services and 660,000 edges, a blast radius in a redeploy took 404 ms at the median of 17, and **591 ms** at worst.

On three 4-core VMs that were short of CPU, at 44fac21, **every kind missed the target** at its worst of six, which was 0.64 to 2.6 s. The medians of
all changes, all edges, blast radius and explain were 1.14, 0.79, 0.51 and 1.08 s.

`leasemap bench strain CASE --pin 4 --duration 8s` (6s for `series`) loads hard data, and then checks every answer while probes send 250,000 flows a
second. `names` and `scan` are one run each of seed 13, at 71d0a7d and a6861fc, on a busy VM without `--pin`, with files on tmpfs and the nodes traced.
`series` has seeds 12 to 14, at d3ded67.

| Case | Answers | Target | Acknowledgement, p99; target 100 ms | Peak memory |
|---|---|---|---|---|
| `names`: 20 people search 4 million names | p99 31 ms, and 57 ms with suggestions | 200 ms | 32 ms | 1.6 GiB |
| `scan`: 13.1 million hops; hops, edges, changes and blast radius | At most 1.88 s | 2 s | 39 ms | 1.4 GiB |
| `series`: 7 days of 216,000 callers, each in every hour | At most 1.37 s | 2 s | 25 to 35 ms | 1.1 to 1.2 GiB |
