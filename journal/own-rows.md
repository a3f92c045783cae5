# A step costs its own rows

**The problem.** When containers live 5 minutes and every lease is 85 to 90 s late, half of all flows are first counted on ghosts. Windows have millions of rows, and every step changes each open one. `leasemap bench --shape churn` plays that fleet.

The guess was that spills were the cost. They had been, but changes already waited beside a spilled window. The profiles showed four others:

| Cost | Share of a node's CPU | Now |
|---|---|---|
| A window's evidence was sorted again whenever a proxy gained or lost a hop, and by each reading that left a move out | 26% | Evidence is a few sorted lists, and has the keys that are in an odd number of them. A change is one more short list. Readings that leave out the same moves share the result |
| An insert moved the rest of its window, and a pinned window was copied first | 16% | Changes wait beside the rows until they are a quarter of them. Versions share their rows, which are copied only for a merge while an older version is read |
| A spill was read whole into memory to be written again | Memory | It is streamed, 64 blocks at a time |
| Each question sorted thousands of possible callers by name, for each of 46 proxies | 20%, once the first was gone | They are sorted once a reading, and only if they are listed |

One run each of `--shape churn --rate 2500000 --duration 130s`, on a machine with a load average of 200 to 370, so only large differences mean anything. The join changed between the runs too.

| | Queries that failed, of 22,000 | Query, p99 | New edge, p99 | Shards' and queries' CPU seconds in 30 s |
|---|---|---|---|---|
| Before | 3,191 | 10 s | 30 s | 38 |
| Evidence as lists; changes wait for a sixteenth | 0 | 624 ms | 2.0 s | 37, with every query answered |
| A quarter; shared rewinds; callers sorted once | 0 | 196 ms | 1.5 s | 20 |

**What went wrong.** Letting changes wait beside *every* window slowed the Kestrel load: in a redeploy, summing them was a sixth of the shards' reading. So a window's first 131,072 rows don't count, and the usual windows are merged at once, as before. A step's cost is then its own rows, plus at most 0.3 ms for each window.

**A lease source that is down for an hour** leaves millions of ghost pairs in the held windows. With `--lease-outage 60m --outage-speed 60 --rate 50000`, the index of their last sightings took up to 72% of a node's CPU, and the node 3.9 GiB. It now has a budget, and is built in jobs of bounded size. A rewind no longer keeps a question from using the cache for the windows that it leaves alone. [Questions while an outage is corrected](catching-up.md) goes on from there, and replaces the shared rewinds.

## Left open

- A spilled window is written again when its changes are among the largest things in memory. With hundreds of windows of millions of rows held open, that is many rows written for each one changed.
- At 5M flows a second this fleet misses its targets. Once leases arrived, three nodes took 10.7 cores of a busy machine: 23% to apply steps, a third of that in writing spills again, 15% for questions, 12% for the collector and about 37% for stage 1. Nearly every ghost flow is a row of its own, and is counted, retracted and counted again in three copies. Summing signed rows without branches gained a quarter for lists of equal length, and lost for others, so it was dropped.
- Evidence stays in memory, at 16 bytes a hop, and counts against no limit.
