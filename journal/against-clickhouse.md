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
5 million, ClickHouse costs about what leasemap does. [Performance](earlier-figures.md#against-clickhouse) has the figures, and the target of six is missed.
Most of the old ratio came from the design that ClickHouse was given.

Much of [leasemap's cost](cost-of-a-flow.md) is in work that ClickHouse is spared here: 20,000 connections, a reply to each batch, and the network between copies.
Charging ClickHouse for a collector would have meant writing one, and the ratio would then depend on how well it was written.

Readers are left out of the ratio. A query for one service's callers cost ClickHouse about 10 ms of CPU, so 200 a second would double
its total, and the ratio would then be about queries. `--queries` adds them to both sides.
