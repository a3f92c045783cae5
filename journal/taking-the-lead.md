# Taking a flow log's lead

## Problem

[At the fleet load](where-the-time-goes.md#faults), new edges took 8 s after a kill, 19 s with flapping, and 47 s with a node at a quarter of its CPU. The limit is 5 s.
Each fault moves leads, and a new leader began cold in three ways:

1. Each worker made its own table of 1.75 million addresses before it counted, and up to four started at once.
2. That table had the holders only of addresses with one plain acquire. The first counts read every claim, one by one. Kubernetes pods and other regions' leases are all claims.
3. It had no index, even if it had led seconds before, so each pass read and scanned 100 s of flows.

## Changes

All figures are from one busy machine of 32 cores, with a load average of 50 to 230. Wall times there vary by up to twice.

| Change | Measured by | Before | After |
|---|---|---|---|
| Each node keeps a template of the table, which workers copy | `BenchmarkFirstCounts`: a new worker's first four counts, with 350,000 acquires | 0.63, 0.61, 0.67 s | 0.66, 0.45, 0.52 s |
| The template reads present holders ahead | The same with claims, so both changes together | 1.38, 1.32, 1.15 s | 0.47, 0.42, 0.44 s |
| A former leader keeps its indexes | `BenchmarkTakeover`: a pass, in ns for each unsettled flow, without the log's reads | 26, 24, 22 | 1.1, 0.9, 0.7. Its own take 0.7, 0.7, 0.5 |
| Indexing gets half of a pass, in place of a quarter | CPU seconds of reading, scanning and indexing, from 1 s after a kill† | 3.8, 3.3, 3.2 | 1.6, 1.7, 1.2 |
| | The worst correction in those runs | 1.05, 1.14, 1.29 s | **1.73, 1.57**, 1.27 s |
| The template, and in the last pair the larger share | The worst new edge while a node is dead‡ | 1.92, 2.17, 1.83 s | 1.11, 1.47, 1.08 s |
| | The worst correction then | 1.66, 2.62, 2.86 s | 1.78, 2.97, 2.98 s |

† `bench --rate 300000 --duration 100s --warmup 71s --fault kill --fault-at 70s --fault-until 99s --profiles DIR`, with seeds 31 to 33.
‡ `bench --shape addresses10x --scale 0.5 --rate 1000000 --duration 80s --warmup 40s --pin 2 --fault kill --fault-node busy --fault-at 50s --fault-until 75s`, with seeds 12 to 14. The first of the three
did not yet read holders ahead. Old and new took turns, and all runs were exact. The ten seconds that end at the kill differ as much, so some of that may be noise.

**None of this shows that the fleet now holds 5 s.** These nodes had cores to spare. With `--fault cpu-25 --fault-flap 8s` the old code's worst new edge was only 1.17 s, and the new code's 1.18 s, with
corrections at 1.33 s and 2.65 s, in one pair.

### The template

A node keeps one from 100,000 addresses on, unless its memory is tight or under about 1.5 GiB. It takes 60 bytes an address, and took 1% of a core in the runs marked †, while it still swept all addresses every second or so.
It now follows the changes. It is renewed when newcomers have used half of their room, so a worker whose table fills in a drain copies too.

Nothing holds back the lease archive for it, since a follower reports no position. So the lease table says which changes it still lists, and the template checks that after each read, and is made anew if it may have missed one.
Without that check, both of its seeded tests count flows for the wrong service.

`TestALargeFleetIsExactThoughLeadsMoveBeforeLateLeases` runs whole nodes with enough addresses for a template, through pauses, crashes and emptied disks. It fails if a copy lacks the template's changes.

| Option | Why not |
|---|---|
| One table that all workers share | [It fills as it is read](more-cores.md), so each lookup would need a lock |
| A spare worker that the next leader takes over | It serves one worker once, and a takeover starts up to four |
| Followers report their positions | A slow follower would hold up archiving for the cluster |

### Former indexes

An index says nothing of owners, and keeps the table that gave its ids. So it outlives its worker: for two minutes, until its blocks settle, or until the disk or the memory is short.

### The share of indexing

The quarter counted the scan but not its read, which runs on other executors and cost nearly twice as much. So indexing really had about a seventh.

## Not done

- **Followers that index** would pay 38 to 76 ns a flow, twice over, on every calm day.
- **A lead still goes back** to a restarted node, which has no index.
- **Scans still take up to four workers** on a node with no core to spare. Pausing them while counts wait also puts off the indexes that end them, and no run on one machine starved a node enough to weigh that.

## The check of final windows

The same fault runs got no verdict. The check held three whole windows of all regions as Go values, and said nothing until its end. It now gives each node one question at a time, adds each row to a digest as it is decoded,
prints each window's verdict, says what it waits for, and gives up on a region that has yielded nothing for four minutes. Windows that were read keep their verdicts.

For five windows of a quarter of the fleet, it takes 12.3 and 12.9 CPU seconds and 0.26 GB, where it took 41 s twice and 2.4 to 2.6 GB. The wall time was 13 to 15 s with both, since twelve nodes shared the machine.
A third of a node's time went to splitting hops by region. `TestTheCheckFindsALostOrDoubledBatchInAnyRegion` plants the faults.
