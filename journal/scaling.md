# Many nodes, and changing them under load

All of this ran on one shared 32-core machine, at load averages from 35 to 150, and each figure is from one run. So it shows exactness and waits, and says little about capacity.

## 64 nodes

`bench --nodes 64 --rate 100000 --duration 90s --queries 20 --close-delay 2s` is exact and refuses nothing. New edges take 0.99 s at p99, and corrections 1.4 s. A node uses 0.07 to 0.18 of a core and at most 297 MiB.

**Corrections starved.** The first run was exact too, but corrections took 38 s at p99. Above eight nodes, small proposals wait for the next heartbeat, so a shard takes five of a log's steps a second. A quiet log also made five counts a second, so a queue never drained and corrections found no room. A log now counts twice a second while steps wait. Side by side on 24 nodes, that took corrections from 58 s to 1.4 s at p99, and new edges from 0.91 s to 0.51 s at p50.

**Idle,** the median node uses 2.5% of a core, and 63 use at most 4.1%. The control leader used 6.2%, which missed the target of 5%, until [reports left the control log](balancing.md).

| Tried, in percent of a core | Median | Fifth busiest | Control leader |
|---|---|---|---|
| Each node's runtime counts on all 32 cores (several runs) | 3.1 to 4.3 | 4.6 to 7.0 | 8.1 to 12.4 |
| Each gets its share, `GOMAXPROCS=1` (two runs; `up` and `bench` do this from 16 nodes) | 2.5, 2.8 | 3.9, 4.2 | 6.2, 7.0 |
| That, and an idle control group sends learners one frame a second | 2.5 | 4.3 | 6.1 |

The guess was that the leader's messages were the cost. Cutting its writes from 475 to 304 a second saved about a seventh, so that change was not kept. A third of the profile is the Go scheduler waking and parking threads.

## Changes under 500,000 flows a second

| Change | Took | Worst acknowledgement | Worst new edge | Final windows |
|---|---|---|---|---|
| Three nodes to six and back | 23 s until slots were even; 10 s to remove three | 1.5 s | 1.7 s | Exact |
| Rolling restart of three | 4 to 6 s a node | 0.36 s | 0.71 s | Exact |
| Kill one of four, with `--rebuild-after 10s`; then kill and replace the control leader | Full copies after 12 s, and after 13 s | 1.6 s | 2.3 s | Exact |

No query failed, or was stale or partial. Under 1,000 of 240,000 batches were refused and sent again. The first runs found four faults:

- A new log reported before its first step had reached the shards, and 136 answers were stale while the cluster grew. A log without slots now holds no answer back.
- A restarting node gave 194 partial answers. The client now asks a second node.
- `nodes replace` gave up on a dead node, because one node had noticed the death before the roster had. It now tries again.
- The cluster stayed unhealthy after a dead node's copies had been rebuilt.

## What grows with the cluster

With N nodes, and so N flow logs. These are from reading the code, except where a figure is given.

| Cost | On whom | Grows as |
|---|---|---|
| Reports: about 2 a second from each log, and planning from them at each tick | The control leader | N, and a small N² term: a tick takes 0.4 ms with 64 logs and 6 ms with 1,000 |
| Sending the control log | Its leader | N × lease events |
| Placing copies | Every node | N², but only when the roster changes |
| Applying leases, and finding the flows that they move | Every node | The fleet's churn, not N or the rate of flows |
| Steps | Each shard's replicas | N in number. Their rows grow with the cluster's rate until each step has most hops, so [shards are added](adding-shards.md) with the nodes |
| Questions | The node that is asked | The number of shards; see [placing hops](placing-hops.md) |

[Performance](../docs/performance.md#scaling-and-sizing) says what would give out at 1,000 nodes.
