# Runs of releases 0.2.0 to 0.5.1

[Performance](../docs/performance.md) has the newest figure of each kind. These are the runs behind those that are older than 0.6.0, with the failed ones.

Unless a section says otherwise, figures are from a quiet 32-core AMD EPYC VM that ran three nodes,
with three copies, and the generators. The load is the simulated Kestrel fleet: 5M flows a second from 20,000 probes, a
gateway on 40% of flows, a redeploy, and 200 queries a second. Every run's final windows equalled the fleet's truth.

Runs on one machine add `--close-delay 2s`, which shortens the wait after the load. Those under 3 minutes end before the
redeploy's last leases arrive, so they understate memory and corrections.

## The full load

`leasemap bench --rate 5000000 --duration 3m --close-delay 2s`, at 2f8137c, which is release 0.2.0's code. Ranges cover three runs.

| | Measured | Must reach | Aim |
|---|---|---|---|
| Flows per server CPU-second | 2.15M to 2.23M (2.24 to 2.32 cores in all) | 1.5M | 2M |
| The same with `--batch 10000 --duration 45s`, at 6b69609 | 3.11M, 3.25M and **2.94M** | 3M | 4M |
| New edge visible, p99 | 0.70 to 0.72 s | 2 s | 1 s |
| Acknowledgement, p99 | 27, 27 and 90 ms | 100 ms | 30 ms |
| Late lease to corrected edges, p99 | 1.28 to 1.32 s | 3 s | 1 s |
| Window's end to final, p99 | 103 s | 115 s | |
| Peak resident memory of a node | 966 to 1,026 MiB, still rising by 53 to 69 MiB a minute | 2 GiB | 1 GiB |
| Disk for a flow, per copy: the log | 13.8 to 13.9 bytes | 14 | 10 |
| The same, all writes, with the transient index | **19.6 bytes: [missed](earlier-figures.md#misses)** | 14 | 10 |
| Busiest node's CPU over the mean | 1.01 | 1.25 | 1.1 |

[The journal](baseline.md) compares these runs with release 0.1.0, and the same commit with the tag `baseline`.

## Against release 0.5.0

Commit b5f5ea6d, which has most of 0.5.1's fixes, alternated with c097749f, three runs each of `leasemap bench --rate 5000000 --warmup 110s --duration 410s --seed 2701`.
All six were exact, with no refusal. The first run of each had a busy host. The load has no failed flows and no witnesses.

| | 0.5.0 | b5f5ea6d |
|---|---|---|
| Flows per CPU-second | 1.65M, 1.81M, 1.90M | 1.72M, 1.90M, 1.81M |
| Acknowledgement, p99 | 124, 104 and 98 ms | 83, 80 and 98 ms |
| New edge, p99 | 0.72 to 0.79 s | 0.70 to 0.74 s |
| New edge, worst | 1.11 s | 1.02 s |
| Correction, p99 | 0.91 to 1.08 s | 0.86 to 1.02 s |
| Query, p99 | 21 to 33 ms | 14 to 25 ms |
| Peak memory of a node | 1,357 to 1,429 MiB | 1,417 to 1,443 MiB |
| Its rise in the second half, a minute | 47 to 50 MiB | **45 to 55 MiB** |

With failed flows, witnesses and a dead node, the fixes do cost. Commit 91d416e2 alternated with c097749f, three runs each of
`leasemap bench --rate 2000000 --shape clusters --witnesses 0.05 --seed 2705 --duration 150s --fault kill --fault-node control --fault-at 60s --fault-until 100s`.
All six were exact, with no refusal and no failed query. The second run of 91d416e2 had a busy host.

| | 0.5.0 | 91d416e2 |
|---|---|---|
| Flows per CPU-second | 462,000, 437,000, 517,000 | **324,000, 233,000, 251,000** |
| Acknowledgement, worst | 0.88 to 1.13 s | 0.97 to 1.16 s |
| New edge, worst | 1.16 to 1.78 s | 1.31 to 1.71 s |
| Correction, p99 | 2.42 to 2.57 s | 2.35 to 2.72 s |
| Query, p99 | 0.38 to 0.93 s | **2.35 to 3.05 s** |
| Stale or partial answers, of 26,000 | 0, 0, 0 | **20, 42, 0** |
| Healthy after the node's return | 5.7 to 6.0 s | 5.7 to 5.8 s |
| Peak memory of a node | 1,237 to 1,325 MiB | **1,621 to 2,002 MiB** |

## Against release 0.4.0

Commit 88a550a, which has most of 0.4.1's fixes, alternated with 66138be on a 32-core machine, three runs each of the whole cycle below.
All six were exact, with no refusal. **The fixes cost 17% of the flows per CPU-second;** which of them do has not been profiled.

| | 0.4.0 | 88a550a |
|---|---|---|
| Flows per CPU-second | 2.31M, 2.23M, 2.26M | 1.88M, 1.78M, 1.91M |
| Acknowledgement, p99 | 51 ms | 49 to 52 ms |
| New edge, p99 | 0.68 to 0.72 s | 0.68 to 0.70 s |
| Correction, p99 | 0.83 to 0.88 s | 0.86 to 0.91 s |
| Query, p99 | 8 ms | 15 to 18 ms |
| Final | 103 s | 103 s |

## Against release 0.2.0

Commit c0ff25c alternated with 2c14773, three runs each of a whole cycle: `leasemap bench --rate 5000000 --warmup 110s --duration 410s --seed 2701`.
**It takes 1.05 times 0.2.0's flows per CPU-second, and the target is 1.5.** [The journal](cheaper-flows.md#where-it-stands) has the cost by stage.

| | 0.2.0 | c0ff25c | Target |
|---|---|---|---|
| Flows per CPU-second | 2.14M, 2.14M, 2.11M | **2.31M, 2.25M, 2.22M** | 3.2M |
| Acknowledgement, p99 | 27 to 28 ms | 51 to 66 ms | 100 ms |
| New edge, p99 | 0.70 s | 0.70 to 0.72 s | 1 s |
| Correction, p99 | 1.28 to 1.32 s | 0.83 s | 1 s |
| Callers, p99 | 7 ms | 8 to 10 ms | 50 ms |
| Peak memory | 1,021 to 1,037 MiB | 1,344 to 1,356 MiB | 1.5 GiB |
| Bytes a flow a copy, all writes | 19.7 | 19.0 | 20 |

No run had a refusal. One cycle on three 4-core VMs without TLS had `--heavy-from 330s` too. Callers took 40 ms at p99, but **acknowledgements 127 ms and corrections 1.14 s**, and a node reached **1.9 GiB**.
Six of the twelve kinds of heavy question **missed 500 ms** at their worst of eight, which was up to 1.75 s.

Shorter runs leave out the labels' cost, and include the opening of standby streams. These are three each at e00da2e, with `--warmup 10s --duration 30s`, side by side on tmpfs:

| Flows per CPU-second | 0.2.0 | e00da2e | Target |
|---|---|---|---|
| `--rate 5000000 --batch 10000` | 3.05M to 3.34M | **2.79M to 2.94M** | 4.5M |
| `--rate 1000000 --shape json` | 0.29M to 0.32M | **0.41M to 0.44M** | 0.6M |

At that commit one machine did not hold `--rate 25000000`.

## Faults and hard cases

One run each, of `leasemap bench --rate 5000000` with the flags shown. A run marked † had 16 cores of a VM that other work
shared, and kept its files on tmpfs.

| Flags | Commit | Measured | Must reach |
|---|---|---|---|
| `--progress stated --duration 85s` †, default close delay | 2f8137c | Final after 31.1 s, p99 | 40 s |
| `--queries 2000 --duration 320s` † | 2f8137c | Callers in 5.2 ms, p99, but **acknowledgement 151 ms** | 50 ms; aim 10 |
| `--fault kill --duration 70s` † | 2f8137c | Worst new edge 2.0 s; worst correction 3.4 s | 5 s for an edge; aim 2 |
| `--fault pause --duration 50s` † | 2f8137c | Worst new edge 2.3 s; worst correction 2.0 s; queries 1.0 s, p99 | 5 s for an edge; aim 2 |
| `--scenario hot-key --duration 70s` † | 2f8137c | New edge 0.72 s and **acknowledgement 117 ms**, p99; 25 ms in two runs of 45 s. Busiest node 1.03 | As for the full load |
| `--scenario corrections` | 2d51c7e | All corrected in 23.1 s | 30 s |
| `--scenario memory --duration 170s --cgroup DIR` | 2d51c7e | No refusals; acknowledgement 39 ms, p99 | The load holds in 4 GiB |

## Slow nodes and broken links

The [fault test](../docs/promises.md) plays a hiccup, and 10 s later a fault on another node, at 400,000 flows a second with TLS. Each hiccup was followed once by
each of a hung disk, a cut link, delay, 5% of the CPU and death, at e46310f, with two other runs on the machine. The limit is 2 s for a new edge at p99.

| | New edge, p99 | At worst |
|---|---|---|
| After a 2 s disk stall | 0.75 to 1.25 s | 1.6 s |
| After a 3 s cut-off | 0.91 to 1.13 s | 1.4 s |
| After a 1.2 s stall of all links | 1.19 to 1.55 s | 2.2 s |
| 700 ms of delay alone, for 2 minutes | 1.24 s | 1.4 s |
| The same in 53 trials of 14 s, at 21853f6 | 0.85 to **2.00 s** | 2.1 s |

Three 4-core VMs ran the full load for 30 minutes without a fault or TLS, at e46310f. No lead moved, and acknowledgements took 93 ms at p99. There were 47 refusals.


Two of the fault test's limits on waits have little margin, and **both failed** at e46310f while other tests kept the machine busy:

- Under `memory-cap` no node crashes, but settling must catch up in 30 s. It took 29.2 s, and then **about 38**. On a quiet 8-core VM it took 27.6 s, at 81dc986.
- Beside 12,000 idle connections, four of a sound probe's acknowledgements took **over 1 s**. Beside the other faulty senders the worst took 0.49 s.

### On one machine

Each row is one run at 85262fb, without TLS, of `leasemap bench --rate 5000000 --pin 4 --close-delay 2s --warmup 20s --duration 100s --fault-node busy --fault-at 30s --fault-until 80s`.
Other work shared the machine's 32 cores, at a lower priority. All final windows were exact. The figures are seconds, during the fault.

| `--fault` | New edge, p99 | At worst | Correction, p99 | The machine's load afterwards |
|---|---|---|---|---|
| `kill` | 0.9 | 1.3 | 2.2 | 27 |
| `disk-10mib` | 1.0 | 1.3 | 2.2 | 14 |
| `disk-hung` | 0.7 | 1.1 | 1.9 | 12 |
| `disk-hung --fault-flap 10s` | 1.9 | 2.3 | 3.0 | 63 |
| `link-in` | 0.7 | 0.8 | 0.9 | 27 |
| `cpu-25` | **7.9** | **12.6** | **20** | 71 |

`leasemap bench --scenario gateway --rate 5000000 --pin 4 --close-delay 2s --duration 150s --cgroup DIR` ran in the same way, while one reader asked for `/v1/edges?limit=0` a second after each answer.
All 33 reads were answered, with up to 361 MB in up to 18 s. New edges took **4.4 s at p99 and 7.8 s at worst**, and corrections **34 s at p99 and 39 s at worst**. It was not run without the reader.

### At the full load

These figures are from release 0.3.0's rule for slow nodes, and have not been measured again on separate machines.
They are single runs on 4-core VMs with TLS, whose tunnel left a node about 2.3 cores. All final windows were exact. Each fault was made
from outside for 2 minutes, on a node that led a log and a shard. *Flapping* is 10 s on and 10 s off. The limits are 2 s at p99 and 5 s at worst
for a new edge, and 10 s at p99 for a correction.

Three nodes ran `leasemap bench --to NODES --rate 5000000 --warmup 45s --duration 175s` at 3877939, with a new cluster for each fault. 33 nodes
ran `--rate 30000000 --warmup 60s --lap 130s` at a16fcc0, with a fault in each lap. Each cell gives seconds: a new edge at p99, the same at worst, and a correction at p99.

| Fault | 3 nodes | Flapping | 33 nodes | Flapping |
|---|---|---|---|---|
| Disk at 10 MiB/s | **5.6, 8.1, 32** | **56, 75, 75** | 1.4, 2.4, 1.4 | **3.9, 65**, 2.9 |
| Disk at 10 IOPS | **4.0, 6.3, 21** | Not run | 0.9, 2.4, 2.0 | 0.9, 1.7, 1.8 |
| Hung disk | **98, 112, 85** | **71, 95, 85** | 0.9, 1.9, 2.4 | **56, 129, 28** |
| 5% of the CPU | **14, 19, 23** | **17, 21, 50** | 1.1, **6.5**, 3.2 | **78, 130, 36**, at the control leader |
| 25% of the CPU | **46, 68, 75** | **87, 115, 95** | 0.8, 0.9, 1.8 | 0.8, 1.6, 1.4 |
| 700 ms of delay | **87, 129, 82** | **2.9, 6.2, 13** | 1.0, 2.9, 1.5 | **5.9, 25**, 6.3 |
| 5% loss | 1.1, 1.5, 1.9 | Not run | 0.9, 1.6, 1.8 | **17, 62**, 1.4 |
| A link cut | 1.2, 1.5, 2.5 | Not run | 0.8, 1.2, 0.9 | **28, 83**, 2.0 |
| A link cut one way | **130, 132, 120** | 1.0, 1.3, 1.3 | 0.8, 0.9, 1.8 | **45, 124**, 8.4 |
| The control leader's disk at 10 MiB/s, in a redeploy | **9.7, 28, 45** | | **16, 102**, 7.3 | |

- **Three nodes miss the limits** whenever one gives up its work, since two of these VMs carry only about 5M flows a second. At 3M, the slow
  disk gave 1.0, 3.0 and 3.0 s, and 5% of the CPU 1.6, 4.4 and 3.1 s.
- In that release a node that had just been slow could not stand in for another. One had been, before the one-way cut.
- **The 33-node flapping runs prove little.** The machine that timed them was saturated, and their first laps, like the control leader's, began
  while 120,000 probes were still connecting.

A node that restarted while another had been gone for 20 s was a current member again in 0.7 s, at both sizes. On three nodes that was a whole
outage, and new edges then waited up to 131 s behind the reconnections and the backlog.

Three such nodes also ran `--rate 4000000` with `--surge` for 20 to 30 s, or `--cut-off` for 60 s, at 44fac21:

| | Offered | Taken | New edges from 5 s afterwards: p99, worst. The limit is 5 s |
|---|---|---|---|
| One set of VMs | 12M, then 20M | 9.1M, then 9.8M | 4.9 and **5.5 s**, then 2.6 and 3.1 s |
| Another | 12M, then 40M | 9.5M, then 9.9M | 4.4 and **7.1 s**, then 2.3 and 2.8 s |
| All probes cut off | | | **5.9 and 41 s** |

## Shapes and rates

One run each † with `--shape NAME --duration 40s`, at 2f8137c. A binary shape may cost twice the Kestrel shape's CPU.

| Shape | Flows per CPU-second | CPU over Kestrel's | Log bytes a flow | Peak memory |
|---|---|---|---|---|
| `kestrel` | 2.25M | | 13.7 | 644 MiB |
| `uniform` | 2.13M | 1.1x | 14.3 | 694 MiB |
| `ipv6`, three runs on a quiet VM at 7b86185 | 1.63M to 1.70M | 1.4x to 1.5x | 27.7 | 791 to 810 MiB |
| `addresses10x` | 1.90M | 1.2x | 13.7 | 1,422 MiB |

Cost grows more slowly than the rate. With `--rate N --duration 35s --warmup 10s`, at the older commit 44aec8f:

| Flows a second | 1M, on a shared VM | 2.5M, on a shared VM | 10M |
|---|---|---|---|
| Cores in all | 1.11 | 1.53 | 3.87 |
| Peak memory, MiB | 449 | 543 | 840 |

## Networks, ranges and late leases

`--shape clusters` adds 8 networks, 10,000 ranges and 2% failed flows. It may cost 10% more CPU than release 0.2.0 takes for the plain fleet.
It **misses** that, at **28% more** by the medians of three alternating runs of `leasemap bench --rate 5000000 --duration 70s`:

| | 2c14773, `--shape kestrel` | 403d8f7, `--shape clusters` |
|---|---|---|
| Flows per server CPU-second | 2.12M, 2.40M, 2.35M | 1.84M, 1.93M, 1.82M |
| CPU-seconds in the last 30 s, and the join's | 57 to 58; 19 to 20 | 71 to 74; 24 to 26 |
| Late lease to corrected edges, p99 | 1.24 to 1.34 s | 0.52 to 0.62 s |

With `--duration 90s --warmup 30s`, which leaves out the opening of standby streams, 3877939 took **14% more**: 1.64M, 1.76M and 1.73M against
1.84M, 1.98M and 2.39M. The host was short of CPU in all but the last of those, so the first table is the surer one.

The rest is one run each of `leasemap bench --rate 5000000` with the flags shown, at 44f3776. The host was short of CPU in the `jobs` run and the kill.

| Flags | Correction, p99 | Must reach | Cores in all | The same in the last 30 s | Peak memory |
|---|---|---|---|---|---|
| `--duration 100s` | 0.79 s | 1 s | 2.74 | 2.5 | 940 MiB |
| `--shape jobs --pin 4 --duration 105s` | 3.7 s | 5 s | 3.98 | 4.3 | 1,206 MiB |
| `--shape churn --pin 4 --duration 125s` | **8.4 s** | 5 s | 4.98 | **8.7** | 1,915 MiB |
| `--pin 2 --fault kill --fault-at 65s --fault-until 90s --duration 95s` | 8.9 s during the fault | 10 s | 2.92 | | 1,367 MiB |

A fleet may cost twice the first row's CPU. `churn` **misses** that too: its first leases come after 85 s, so only its last 30 s show their cost.
[The journal](stage-1-cost.md) says why.

## Witnesses

`leasemap bench --rate 250000 --duration 80s --witnesses SHARE` has a second probe witness that share of the flows. These are single runs beside a run without witnesses,
on a busy 32-core machine. The full load has not been measured with witnesses; when sizing for it, count each as a flow.

| Probes | Share | Nodes' CPU | Bytes in the log |
|---|---|---|---|
| 1,000 | 0.25 | 4 to 6% more | 23% more |
| 1,000 | 1 | 16% more | 91% more |
| 20,000 (`--rate 240000 --batch 12`) | 0.25 | 3% more | |

## Against ClickHouse

`test/clickhouse` plays one fleet's flows and late leases into three nodes and into ClickHouse, at the same time. It fails unless both got the
same flows and every final window of both equals the truth. CPU time is the kernel's count for the servers' processes.

```sh
npm install --prefix /tmp/chdb --ignore-scripts chdb@3.4.0    # ClickHouse 26.7.2.1, its makers' build as a library
go run ./test/clickhouse --library /tmp/chdb/node_modules/@chdb/lib-linux-x64-gnu/libchdb.so
```

**The target of 6 times ClickHouse's flows per core is missed: leasemap takes slightly fewer.** Each row is three runs on new seeds, with
`--dir /dev/shm` and no readers. The first is from the quiet VM at d1da21b, and the others from a busy one at 44fac21.

| Flags | leasemap: flows per CPU-second | ClickHouse, one copy | Ratio | ClickHouse, three copies | Ratio |
|---|---|---|---|---|---|
| `--duration 90s`: Kestrel at 5M a second | 1.40M, 2.14M, 2.09M | 1.79M, 2.68M, 2.53M | **0.78 to 0.83** | 1.37M, 2.39M, 2.27M | **0.89 to 1.02** |
| `--rate 1000000 --duration 120s` | 0.74M to 0.77M | 0.83M to 0.92M | 0.80 to 0.92 | 0.77M to 0.85M | 0.87 to 0.99 |
| The same, with `--shape churn --design scan` | 0.54M to 0.56M | 0.69M to 0.80M | 0.67 to 0.80 | 0.65M to 0.75M | 0.72 to 0.85 |

The host was short of CPU in the very first run. In the first row, new edges took 0.8 s at p99 against ClickHouse's 1.5 to 1.6 s, and corrections 0.7 to 0.9 s
against 2.8 to 3.0 s. These runs end before the latest leases come, and those cost most to apply, so a longer run may give another ratio.

ClickHouse is [tuned for the Kestrel shape](against-clickhouse.md), and works as leasemap does: it attributes each flow as it comes, and retracts those whose addresses
changed. The two still do different work, and nearly every difference favours ClickHouse:

| | leasemap | ClickHouse |
|---|---|---|
| Taking flows | A batch of 250 from each probe each second, over TCP, acknowledged and deduplicated | One Native block a second, from a file in memory, with fsync. Gathering it is not counted |
| Copies | Three of the flows, leases and counts, with failover | One. "Three copies" adds two plain inserts of the flows, with no network or Keeper |
| Leases | Stored, and resolved by the nodes | The benchmark turns them into dictionary rows, which is not counted. Applied every 2 s |
| Addresses | IPv4 and IPv6, ranges and networks | IPv4, and quick only in one /8 |
| Answers | Hops, edges through proxies, and their labels; polled for new edges all through the run | Hops |
| After a crash | Counts exactly once | Not attempted |

## Misses

`--profiles DIR` saves each node's profiles, and reports ns a flow by stage.

- **Disk.** The address index takes 16 bytes a flow on the log's leader alone, or 5.3 a copy, for the 100 s or so until
  its window settles. A node held 14.5 GiB at most. Doing without the index made corrections five to ten times slower, and
  [none of the smaller forms considered](finding-flows-to-retract.md#why-it-is-not-smaller) would reach the target.
- **Short-lived containers with late leases.** `--shape churn --rate 5000000 --duration 150s` at 8179349, on a busy VM, had no refusals and showed new
  edges in 1.3 s at p99. But corrections took 25 s against 5 s, and once the late leases arrived the nodes took up to 10.7 cores in all and 2.0 GiB each, still rising.
  [The journal](own-rows.md#left-open) has the profile.
- **Slow acknowledgements in some runs.** The p99 is usually near 27 ms. On the quiet VM it was 58 and 90 ms in two runs of six, and the host
  was short of CPU in the second. On the shared VM it was 117 to 196 ms in 6 of the 14 runs without a fault. Release 0.1.0 did that in 1 of 5.
  The cause is not known.

## History and import

These are from a busy 32-core AMD EPYC VM. The linked pages give their loads and limits.

| | Measured | Source |
|---|---|---|
| 30 days of history, per copy | 10.1 GB, as six times one synthetic shard | `go test ./internal/count/shard -run xxx -bench ThirtyDays`; [history](history.md) |
| Callers over 30 days, files cached | 26 ms; 170 ms with 9,000 callers; 1.6 s for the whole graph | The same |
| `leasemap import` of 5M flows | CSV 2.0M, JSON Lines 1.0M flows a second | [import](import.md) |
| The web map's page for a service with 8,953 callers, at the full load | 222 to 269 ms until its table is drawn | Ten loads in headless Chromium |

## Heavy questions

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

## After a lease outage

One run each of `leasemap bench --lease-outage 60m --progress stated --close-delay 2s`. The first was in real time, on a quiet 8-core VM. The second had
`--outage-speed 60`, which leaves fewer blocks, on a busy VM with files on tmpfs. The targets are 12 minutes, and 2 s for a new edge.

| `--rate` | Commit | Settled after | New edge, p99 | Peak memory |
|---|---|---|---|---|
| 5000 | a6861fc | 64 s | 0.52 s | 1.7 GiB |
| 50000 | 7eea394 | 163 s | **3.3 s**, with 6 refusals. Some of the outage's own flows were still arriving | 3.6 GiB |

## Ghosts and new callers

`leasemap bench --scenario new-callers --duration 115s` grades the [labels](../docs/answers.md#ghost-or-new-caller) through the API. Up to 300 real callers begin in the second half of a redeploy, at two flows a second: direct, through the gateway, through a proxy, from one workload, and from a new service. Each is asked about twice a second. The ghosts are all the false edges in readings of the whole graph. `--scale`, `--shape` and `--replay` give other fleets, and a replay.

These are single runs of three nodes on a busy shared machine. Every final window was exact. `--scenario gateway` redeploys the gateway too. Since these runs, a late lease [takes a label away](bugs/core-10.md), so fewer ghosts have one: 71% and 77% in single runs of the two scenarios at scale 0.03 and 150,000 flows a second.

| Fleet: scale, flows a second, seed | New callers | Likely real in 5 s; in 15 s | Ever likely ghost; after 5 s | Ghosts | Likely real | Likely ghost |
|---|---|---|---|---|---|---|
| Kestrel: 0.3, 1.5M, 53 | 300 | 238; 300 | 7; 0 | 125,928 | 0 | 87.6% |
| Gateway: 0.3, 1.5M, 934 | 300 | 225; 298 | 18; 0 | 466,788 | 0 | 97.4% |
| Drawn: 0.07, 350,000, 4 | 157 | 25; 81 | 4; 0 | 18,273 | 0 | 81.4% |
| Drawn: 0.07, 350,000, 6 | 157 | 84; 144 | 5; **2** | 8,441 | 0 | 79.0% |
| Drawn: 0.07, 350,000, 72 | 157 | 110; 156 | 4; 0 | 6,863 | 0 | 78.1% |
| Drawn: 0.07, 350,000, 442 | 157 | 16; 23 | 11; 0 | 22,890 | 0 | 84.4% |
| Drawn: 0.07, 350,000, 501 | 157 | 142; 157 | 9; 0 | 28,064 | 0 | 90.1% |
| Drawn: 0.07, 350,000, 502 | 157 | 142; 157 | 1; 0 | 863 | 0 | 55.9% |
| Drawn: 0.07, 350,000, 503 | 157 | 128; 156 | 3; 0 | 33,341 | 7 | 83.8% |
| Churn: 0.07, 350,000, 76 | 157 | 13; 15 | 0; 0 | 196,665 | 0 | 29.9% |
| Kestrel: 1, 5M, 2702 | 300 | 250; 300 | 6; 0 | 409,301 | 1 | 91.0% |
| Gateway: 1, 5M, 2703 | 300 | 5; 280 | 1; 0 | 1,323,326 | 0 | **55.0%** |
| Gateway: 1, 5M, 2704 | 300 | 5; **146** | 1; 0 | 1,443,822 | 1 | **67.6%** |
| The same again | 300 | 198; 300 | 0; 0 | 1,580,479 | 1 | **0%** |

The targets are 90% of new callers in 15 s, and 80% of ghosts. The rows at 5M are from three 4-core VMs at c0ff25c. **With the gateway in the redeploy, those nodes are overloaded.**
The grader reads the whole graph, which then has 1.5M edges, and that takes a node to 2.4 to 2.9 GiB. In two runs leads moved as it did so, and new edges took over 70 s at p99. In the third they took 3.4 s,
and corrections 10 s, so the labels [gave way](../docs/answers.md#ghost-or-new-caller).

A new caller whose pair is already confirmed counts as found. Its pair may be a true ghost until its own flows show there, and the grader counts that against the label. Where edges last only minutes (seeds 4 and 442, and churn) many new callers get no label. Under churn, 1.2% of the 11,131 other real edges that were unconfirmed were called ghosts.

In a redeploy at 5M on an overloaded machine, the judge, the notes' encoding and their transport took 26 of 1,161 ns a flow.

## Replays and age

Each is one run, with three nodes on one machine. All history within retention equalled the truth at each stop.

`leasemap bench replay --rest 0s` plays 7 days of 108,000 pods that are replaced hourly: 36M lease events, one request at a time,
and 18M flows. On a quiet 8-core VM at a6861fc it ran at **1,441 times real speed**, in 1 GiB, which misses the target of 2,000. With
`--requests 4` it ran at 2,271 times, in 1.2 GiB.

`leasemap bench replay --pods 600 --life 10m --new-names --days 31,60,90 --rest 65s --restart --seed 2` plays 90 days with 30 of
retention, a new name each second, and 100 probes that are all replaced daily. It ran at 6748f2e on a busy VM. Sizes are one node's, after the rest. No node passed 1 GiB.

| Day | Names | Probes listed | Heap | Snapshots | History and lease files | Log | Restart after a kill |
|---|---|---|---|---|---|---|---|
| 31 | 2.60M | 3,100 | 186 MiB | 57 MiB | 136 MiB | 320 MiB | 5.9 s |
| 60 | 2.68M | 3,100 | 208 MiB | 49 MiB | 136 MiB | 320 MiB | 1.8 s |
| 90 | 2.68M | 3,100 | 203 MiB | 49 MiB | 136 MiB | 320 MiB | 1.0 s |

Both use a `silence` of 10 s and a `disk-budget` of 128 MiB. CPU time did not stay flat: 857 s for days 32 to 60, and 1,107 s for the next 30.

## Scaling and sizing

Each node had its own VM with 4 AMD EPYC cores, 16 GiB of memory and 24 GB of disk. TLS was on, and the nodes were in three
zones. The generators ran on other VMs, in [parts](../docs/formats/bench-result.md), with a probe for each 250 flows a second. The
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

Four things would limit 1,000 nodes. A node accepts connections from about 340 peers. The 1,024 slots could not be spread evenly.
There would be 336 shards, and each query asks them all. And each log would send each shard a few dozen rows at a time, so a shard would
spend its time on 2,000 steps a second.

## A run for the smallest size

The sizing table's first row was first worked out from the worst cost at 2M flows a second, as 2.2 cores and 4 GiB. That was too low, since judging and questions cost by the service and not by the flow.
`leasemap bench --rate 500000 --shape clusters --warmup 110s --duration 215s --close-delay 2s` then ran once on each of two commits of 0.6.0, on an overloaded 32-core Xeon. Both were exact.

| Commit, seed | Cores in all | Peak memory of a node, and its rise a minute | New edge, p99 | Question, p99 |
|---|---|---|---|---|
| be13e17eb, 6101 | 3.23 | 3,366 MiB, 672 | 0.91 s | 0.72 s |
| 0c4f8232a, 6102, with [the packed judge](judging-large-windows.md) | 2.66 | 2,208 MiB, 147 | 0.66 s | 0.35 s |

## Release 0.6.0 against 0.5.1

Commit 9af3a0d5b alternated with ae6ebe44, three runs each, 0.5.1 first. Each ran its own `bench`, so the generators differ too.
That commit came after the release of 0.6.0, and is what the second table calls so. The first command plays the plain load, and the second a bad day.

```sh
leasemap bench --rate 5000000 --seed 91873 --close-delay 2s --warmup 20s --duration 70s
leasemap bench --rate 5000000 --seed 91873 --close-delay 2s --warmup 20s --duration 150s \
  --shape clusters --witnesses 0.05 --queries 1000 \
  --fault kill --fault-node control --fault-at 60s --fault-until 100s
```

| Measure | Plain, 0.5.1 | Plain, later | Bad day, 0.5.1 | Bad day, later |
|---|---|---|---|---|
| Millions of flows for each CPU-second of the nodes (goals: 3.3 and 2.6) | **1.63, 1.84, 2.17** | **1.70, 1.56, 1.74** | **0.33, 0.34, 0.33** | **0.87, 0.87, 0.81** |
| New edge, p99, in s (goal: 2) | 0.72, 0.72, 0.66 | 0.70, 0.74, 0.70 | **56, 75, 58** | 1.08, 0.96, **2.49** |
| New edge, worst, in s (goal: 5) | 0.85, 0.75, 0.74 | 0.73, 0.81, 0.82 | **70, 85, 66** | 1.66, 1.86, **5.09** |
| Correction after a late lease, p99, in s (goal with a fault: 10) | 0.89, 0.96, 0.74 | 0.73, 0.79, 0.73 | **47, 60, 49** | 6.5, 2.3, **22** |
| Question, p99, in ms (goal: 100) | 24, 19, 17 | 15, 33, 35 | **Over 10,000** in each | 20, 16, **110** |
| Questions that failed | None | None | **32%, 30%, 35%** | None |
| Stale or partial answers (goal: 0.1%) | None | **2.1%, 2.7%, 2.0%** | **3.3%, 4.7%, 3.7%** | **0.4%, 1.7%, 0.9%** |
| Peak memory of a node, in GiB | 0.85, 0.84, 0.84 | 1.40, 1.48, 1.36 | 4.4, 5.2, 5.3 | 2.9, 2.9, 3.5 |

These are the rest, in the order of the runs.

| | Plain, 0.5.1 | Plain, 0.6.0 | Bad day, 0.5.1 | Bad day, 0.6.0 |
|---|---|---|---|---|
| Flows per CPU-second, in thousands | 1,633; 1,844; 2,174 | 1,699; 1,559; 1,741 | 328; 338; 333 | 867; 871; 805 |
| Cores in all | 3.06, 2.71, 2.30 | 2.94, 3.21, 2.87 | 14.3, 13.6, 14.5 | 5.77, 5.74, 6.21 |
| Millions of flows acknowledged a second | 5.00 | 5.00 | 4.69, 4.60, 4.83 | 5.00 |
| Refusals | None | None | 50,018; 31,854; 12,745 | 0; 0; 390 |
| Acknowledgement, p99 | 76, 88, 57 ms | 60, 55, 51 ms | 52, 67, 55 s | 0.20, 0.10, 1.32 s |
| New edge while the node was dead, worst | | | 70, 85, 66 s | 1.32, 1.59, 1.19 s |
| Question, worst | 155, 98, 75 ms | 545, 292, 404 ms | 10.5, 10.3, 10.1 s | 0.78, 0.90, 1.08 s |
| Failed questions, of 10,000 or 130,000 | None | None | 41,036; 39,064; 45,221 | None |
| Stale or partial answers | None | 209; 266; 196 | 4,257; 6,144; 4,817 | 517; 2,236; 1,170 |
| Healthy after the node's return | | | 57, 60, 55 s | 25, 18, 37 s |
| Peak memory of a node, in MiB | 872; 863; 865 | 1,438; 1,515; 1,391 | 4,532; 5,278; 5,478 | 2,937; 2,965; 3,590 |
| Its steepest trend in the second half, in MiB a minute | 350; 340; 367 | 634; 568; -29 | 438; 597; -242 | 619; 547; 1,147 |

- All three bad days of 0.5.1 failed `bench`'s bound of 5 s for a new edge. `bench` gives a question up after 10 s.
- 0.6.0's third bad day passed that bound only because it covers just the time in which the node is dead. Its edge of 5.09 s came outside that time.
- The VM's CPUs waited for the host's for 249, 377 and 103 s in 0.5.1's pairs of runs, and for 292, 55 and 651 s in 0.6.0's. So the worst bad day was in the pair with the busiest host, which does not prove that the host was the cause.
- Why the plain load has stale or partial answers, and takes more memory, was not looked into.
- The plain runs cover 20 to 70 s and the bad days 20 to 150 s, so the ratio of their CPU, 1.8 to 2.2, compares unlike spans.

These replaced the manual's two columns for 0.5.1, whose runs and commands are [above](#against-release-050):

| Measure | 5M a second, over a whole cycle | 2M with failed flows and a dead node |
|---|---|---|
| Flows for each CPU-second of the nodes | 1.72M to 1.90M | 233,000 to 324,000 |
| Acknowledgement | 80 to 98 ms at p99 | 1.16 s at worst |
| New edge | 0.70 to 0.74 s at p99 | 1.71 s at worst |
| Correction after a late lease, p99 | 0.86 to 1.02 s | 2.35 to 2.72 s |
| Question, p99 | 14 to 25 ms | 2.35 to 3.05 s |
| Peak memory of a node | 1.4 GiB, still rising | 1.6 to 2.0 GiB |
