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

## Fine points of the stages' budgets

**Flows stay on disk.** A flow is attributed at once, with the leases known so far. The
leader then writes both its ends to an address index, which is neither synced nor
replicated, and is dropped when the window settles. An address with no lease of its own
takes no table entry, and is filed under a hash. A correction reads only the index
buckets of the addresses that changed. A new leader has no index. It scans blocks for the
changed addresses, and gives a quarter of each pass to indexing.

**An answer sees one cut of the moves.** A move's −1 and +1 may go to different shards. Each
part of an answer says which moves it includes, and a shard that is ahead leaves its newest
out, so no flow shows twice or not at all. That seldom takes a second round trip: a node reads its own
replicas first and passes their cut on, and a shard says which of its newest moves don't touch the callee.

**Corrections have a budget.** One pass serves every lease event since the last, so a burst
makes passes fuller and not more frequent. An event reads only the time that it changes, and
a block never costs more than judging all its flows. A pass yields to live steps after each
block. It gives half its time to the windows that are waiting to settle, and half to the other blocks,
the longest-waiting first.

**Stage 1 grows when it is behind.** One worker counts and corrects while it keeps up. A count
that has waited 200 ms goes to another, if a core is free. Workers share nothing, and any of
them gives the same step. Each holds the lease changes that blocks still lack, so a backlog of those leaves fewer workers.
A node with under 1 GiB has one, and its corrections go before backlogs.

**Questions leave room for ingest.** Short reads of the shards take turns on half of the cores.
A lone heavy question may take three, and a burst of them keeps to a few slots.

**Recent time is indexed, and not summed ahead.** A shard keeps the last nine minutes' files in memory, indexes them and its look-back by caller, callee and
middlebox, and keeps each window's unmatched witnesses as steps are applied. The whole graph and the stops at all middleboxes are snapshots. While one is asked for, a node
renews it within 2.4 s and before each new window, and answers carry its age.

**Every queue is bounded.** Streams get no credit, and other senders are refused, while a log has 16 to 32 MiB uncommitted or 8 million
flows uncounted, while most shards have lacked a step for 5 s, while a disk or the memory is nearly full, or once
the node has had no news of the control log for about 160 s.
That room is one budget of bytes, which only batches that arrive draw on. Each node gives it out as credit over 100 ms,
in a fair queue, and asks the leader for it if it only forwards.
Leases, heartbeats and batches that a settled window waits for keep room of their own; on a full disk, [only those that help to free it](../docs/operating.md#disks).
Backlogs stop at 3 million uncounted flows, apart from a sure share, so that live flows never queue behind them.
A shard that lags holds up neither ingest nor the other shards. Each log keeps its steps, up to 128 MiB
or about 20 minutes of them, and answers are `stale` or `partial` until it has caught up.

**Reconnections don't feed on themselves.** When a node fails, its probes turn to standby streams that they opened earlier. TLS
handshakes take turns so that open streams keep their CPU, and senders move to a new leader
gradually.
