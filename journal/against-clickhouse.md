# The ratio to ClickHouse, measured

## Problem

Release 0.2.0 claimed four times ClickHouse's flows per core, and the target was six. That figure added up parts that were timed on
other data, and its ClickHouse counted all 90 open seconds again every 5 s. leasemap itself [does not work so](shape.md), and nothing makes
ClickHouse. So `test/clickhouse` plays one fleet into both, and gives ClickHouse the best design that was found.

## Which ClickHouse

conda-forge had only clients, and Debian's server is 18.16, from 2018. Its makers' npm package `chdb` has 26.7 as a library, so the
benchmark loads that into a child process. It has no server and no Keeper, so there is no network to pay for, and no real replication.

## Options

These are CPU seconds on a busy 32-core VM, so a difference under a third means little. The benchmark keeps the second table's
designs as `--design`. The other losers were tried as single statements, and are not in the repository.

| Looking up both ends of 5M flows, among 350,000 addresses | CPU seconds |
|---|---|
| A `range_hashed` dictionary | 2.3 to 2.5 |
| `ASOF JOIN` | 2.0 to 2.1 |
| A `hashed` dictionary, with no regard for time | 0.31 to 0.33 |
| **A `flat` dictionary, and `range_hashed` for the few addresses that moved** | 0.25 to 0.33 |

| Correcting every 2 s, with `--alone --duration 40s --seed 3` | Cores, for one copy | Correction, p99 |
|---|---|---|
| `rejoin`: look up every open flow again | 4.6 | 18 s, and falling behind |
| `scan`: read every open flow, and retract those of the changed addresses | 2.1 | 4.3 s |
| **`index`: keep the flows sorted by each end, and read only theirs** | 1.7 | 2.7 s |

Those runs end with 40 s of flows open. With 90 s the first two have over twice as much to read.

| Tuning | Before | After |
|---|---|---|
| A sorted insert of 5M flows: jemalloc keeps large buffers, in huge pages | 0.79 | 0.42 |
| The same, with time and ports packed in one column, and `optimize_on_insert = 0` | 0.42 | 0.26 to 0.30 |
| One end's correction, over 44 s of flows: `mmap` in place of `pread` | 0.81 to 0.89 | 0.57 to 0.61 |
| The sorted insert, with granules of 1,024 rows in place of 256; corrections cost the same | 0.57 | 0.30 |

One step after another could not keep up with the clock, so inserts and a correction now run beside the counting.

## What it showed

The guess was that a general database must pay several times as much. It need not: given the same design, and its flows in blocks of
5 million, ClickHouse costs about what leasemap does. [The last section](#the-runs) has the figures, and the target of six is missed.
Most of the old ratio came from the design that ClickHouse was given.

Much of [leasemap's cost](cost-of-a-flow.md) is in work that ClickHouse is spared here: 20,000 connections, a reply to each batch, and the network between copies.
Charging ClickHouse for a collector would have meant writing one, and the ratio would then depend on how well it was written.

Readers are left out of the ratio. A query for one service's callers cost ClickHouse about 10 ms of CPU, so 200 a second would double
its total, and the ratio would then be about queries. `--queries` adds them to both sides.

## The runs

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

ClickHouse is tuned for the Kestrel shape, and works as leasemap does: it attributes each flow as it comes, and retracts those whose addresses
changed. The two still do different work, and nearly every difference favours ClickHouse:

| | leasemap | ClickHouse |
|---|---|---|
| Taking flows | A batch of 250 from each probe each second, over TCP, acknowledged and deduplicated | One Native block a second, from a file in memory, with fsync. Gathering it is not counted |
| Copies | Three of the flows, leases and counts, with failover | One. "Three copies" adds two plain inserts of the flows, with no network or Keeper |
| Leases | Stored, and resolved by the nodes | The benchmark turns them into dictionary rows, which is not counted. Applied every 2 s |
| Addresses | IPv4 and IPv6, ranges and networks | IPv4, and quick only in one /8 |
| Answers | Hops, edges through proxies, and their labels; polled for new edges all through the run | Hops |
| After a crash | Counts exactly once | Not attempted |
