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

[The last section](#runs-on-3-to-33-machines) says what would give out at 1,000 nodes.

## Runs on 3 to 33 machines

Each node had its own VM with 4 AMD EPYC cores, 16 GiB of memory and 24 GB of disk. TLS was on, and the nodes were in three
zones. The generators ran on other VMs, in parts, with a probe for each 250 flows a second. The
addresses, the redeploy and the 200 queries a second are the Kestrel fleet's at every size.

Traffic crossed a software tunnel that took about a core of each VM, and the VMs shared their hosts, so some were much slower than others.
Each row is one run of commit 67eb4c2 or 2f8137c, whose servers differ only in where the packages are. Figures leave out the first 30 s, in which
all probes connect. Every final window of these runs was exact, in the overloaded ones too.

| Nodes | Most held | For | New edge: p99, worst | Query p99 | Flows a CPU-second | Flows a second a core | Too much |
|---|---|---|---|---|---|---|---|
| 3, the quickest VMs | 7.5M | 3 min | 0.86 s, 1.1 s | 14 ms | 2.21M | 625,000 | Not found |
| 3, others | 6.5M | 3 min | 0.88 s, 1.1 s | 17 ms | 2.04M | 542,000 | 7M, on two other sets |
| 10 | 19M | 3 min | 0.93 s, 1.1 s | 46 ms | 1.79M | 475,000 | 20.5M |
| 33 | 54M | 5.5 min | 1.0 s, 1.2 s | 66 ms | 1.83M | 409,000 | 58M |

Per core, 33 nodes hold 75% of the second row's rate, but **65% of the first's, which misses the target of 70%**. A large cluster always has
some slow VMs, and refuses when its slowest does. At 58M it kept up, but new edges took up to 42 s during the redeploy.

Flows a CPU-second are by the processes' own count. Read from outside the VMs, with the tunnel, the quickest three were 74% to 80% busy at 6.5M,
and up to 89% at 7.5M. At 54M the median of all VMs, generators included, was 85% in the redeploy and 78% after it. The busiest were 96% to 100% busy in each run that was too much.

| Change or failure | Flows a second | Acknowledgement: p99, worst | New edge: p99, worst | Correction: p99, worst | Took |
|---|---|---|---|---|---|
| One of 33 nodes destroyed, with `--rebuild-after 30s` | 50M | 51 ms, 2.1 s | 0.99 s, 1.8 s | 1.8 s, 8.2 s | 73 s to full copies |
| A zone of 11 nodes in 33 cut off for 60 s, with the control leader | 30M | 286 ms, 6.9 s | 1.4 s, **5.9 s** | 6.5 s, 15 s | 45 s to full copies, once it was back |
| Three nodes grown to six, and back | 4M | 74 ms, 6.5 s | 0.93 s, 1.9 s | 4.2 s, 6.9 s | 26 s to spread the probes; 108 s to remove three |

Three nodes with half a core each, by a cgroup's quota, took 150 s to admit 20,000 TLS probes that started at once, at f03f3f1 on a busy machine.

With 64 nodes on one shared 32-core VM, the median idle node uses 2.4% of a core, and the busiest 4.8%. They take 100,000 flows a second exactly.

Size a cluster well under its limit, since one that has fallen behind takes minutes to catch up:

| Flows a second | 4-core nodes | Memory a node | Disk a node | Basis |
|---|---|---|---|---|
| Up to 5M | 3 | 16 GiB | 24 GB | Measured for 30 minutes, 5 of them with a node down, at 44aec8f. Resident memory was flat |
| 15M | 10 | The same | The same | Measured at 19M with all nodes up |
| 30M, through a zone's loss | 33 | The same | The same | Measured |
| 50M, through a node's loss | 33 | The same | The same | Measured. The fullest disk had 6.5 GB left |
| 1,000M | About 1,000 | The same | The same | **Estimate, and out of reach today** |

Memory is what the measured VMs had. A node's process peaked at 1.2 GiB, and the rest caches the address index. Add history
and leases to the disk.

Four things would limit 1,000 nodes. A node accepts connections from about 340 peers. The 1,024 slots could not be spread evenly.
There would be 336 shards, and each query asks them all. And each log would send each shard a few dozen rows at a time, so a shard would
spend its time on 2,000 steps a second.
