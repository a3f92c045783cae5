# The shape: leases go to the flows, and counts are retracted

## The problem

A flow must be charged to whoever held its addresses at its own time, but that may be known
90 s later. New edges must show in 5 s. One gateway is on 40% of the flows.

The timings here are from small programs run while planning, on one core of an AMD EPYC VM.
Those programs are not in this repository, and only the chosen options were built in full.

## Options

| Question | Option | For or against |
|---|---|---|
| When to join | Hold flows until their leases are in | 450M flows in memory, and answers 90 s late. A Flink SQL temporal join did 0.08M flows a CPU-second |
| | Recompute open windows every 5 s | ClickHouse with two copies came to 0.5M, added up from timed parts. [With retraction it does far better](against-clickhouse.md) |
| | Leave open windows wrong until final | 1.4M, likewise. But at a redeploy's peak 5.5% of flows sit on a previous tenant, and draw 287,000 false edges beside 316,000 real ones |
| | **Attribute at once, and retract** | Flows stay on disk, and work follows the addresses that changed |
| Where to join | Shuffle flows by address | A flow has two ends, and the gateway sinks its partition |
| | **Copy the leases to every node** | The table is small and slow. Flows stay in the log that took them |
| The table | Go maps of slices | 390 to 540 ns a flow, to join both ends and count |
| | **Flat tables, a column at a time** | 45 to 64 ns |
| What to shuffle | Flows | 5M a second, 40% of them on one key |
| | **Sums by hop** | 100,000 flows become 39,000 rows, and 1.6M become 200,000. So a node has one busy log, not many quiet ones |

Logs, shards and the lease table are all Raft groups with different state machines, so
replication, repair and moving are written once. The price is that plain Raft trusts its
disks; see [old disks](old-disks.md).

## Wrong guesses

- The flat tables' 45 to 64 ns did not carry over whole. In the product, looking up the two
  addresses alone first took 65 ns; see [the join's table](join-table.md).
- A new leader was to work out pending corrections again, which stopped new edges for over
  8 s. They are logged now; see [the flow log](flow-log.md).
- Retraction was thought to conserve totals by itself. Its two halves reach different shards,
  so readers need one cut of the moves; see [live windows](live-windows.md).
