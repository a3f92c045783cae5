# Adding shards without moving rows

## Problem

Every flow log sends a step to every shard twice a second, so a shard's work grows with the number of logs. The number of
shards was fixed at creation. A cluster that began with three nodes and grew to 33 kept six, on at most 18 nodes. This was
known from the design, and the 33-node runs had avoided it with `--shards 12`.

## Options

None but the last was built, so this is argument and not measurement.

| Option | Judgement |
|---|---|
| Create many shards from the start | Every question asks every shard. [24 shards](placing-hops.md) on twelve nodes took 14% to 30% more CPU than 6 |
| Split a shard, with its history | Up to 3 GB of files to rewrite for each, and a moment at which two groups must agree on which has a row |
| Let each log switch when it likes | Sums would be right. But a new shard would lack the proxies' hops that slower logs sent to the old ones, and collapse wrongly |
| Hash later windows over more shards | Kept. Rows are already kept by window, and an answer already adds up a hop from any shard |

## What it took

**All logs must agree on a window's shards.** Control publishes a time before which the layout will never change: the clock,
plus the future limit, plus the slack. Ingest takes no flow past it, and new shards start after it. The price is that a node
with no news of control for 160 s refuses, where it used to go on until its disk was full.

**A new shard must agree on each log's last move,** or no answer's parts add up. Its first step from each log is an empty move
that all shards get. Taking that out passed 80 simulated schedules, because their leases never rest and a real move soon follows. A
test with an idle log holds it now. Hashing every window by the newest count is noticed by the simulation.

**Shards are never removed.** Their history would have to move, or be waited out for 30 days.
