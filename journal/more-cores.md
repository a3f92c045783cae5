# Stage 1 on more than one core

## Problem

A log's leader counted and corrected on one lane. A node refused flows with CPU to spare, and caught up slowly.

## Options

- **Split each block among lanes that share one table.** The table fills as it is read, so every lookup would need a lock or an atomic,
  even while one core is enough. It was not built.
- **Whole steps on workers that share nothing** (c34dd1d). A count is a pure function of its entries and a lease position, so any
  worker gives the same deltas. A worker corrects the blocks that it indexed. It costs about 100 MB for Kestrel's fleet.

## Choice

One worker does everything while it keeps up. A count that has waited 200 ms is offered to another, and the first to get to it
claims it. New blocks are spread when two passes within 30 s each took over a second. One last worker writes no index, so counts
go on while a disk is stalled.

A single burst of leases is still corrected on one core, because one worker has all the indexes.

## After a takeover

A new leader has no index. `BenchmarkTakeover` gives 14 ns a flow to scan a block for changed addresses, and 76 to index it, both without
reading the disk. Indexing every block in the first pass (c34dd1d) made corrections take 15 to 35 s at p99 on 4-core VMs. Now a pass
scans, and gives a quarter of its time to indexing (415af71). With `--rate 5000000 --pin 2 --fault kill --fault-at 65s --fault-until 90s --duration 95s`,
on a VM whose cores were shared, corrections still took 12 s at worst during the fault. Scanning was only a fifth of the join's CPU there.

## Wrong guesses

- Waiting alone was taken as the sign that another worker would help. On a machine that other programs starved, every count waited,
  and the join came to hold 1 GB. A worker now starts only if those before it are getting their cores, and one is left (75351cc).
- Two heavy passes in a row were taken as the sign to spread blocks. Leases that come in a burst every 6 s never gave that.
