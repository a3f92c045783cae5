# Finding the flows to retract

## Problem

A lease may arrive 90 s late, when 450M flows have been counted under the old owner. Those with the changed address at
either end must move, within 3 s, and they must not need to fit in memory.

## Options

- **Rescan.** Read each block that a change touches from the log, test both address columns against a 32 KiB filter,
  and decode the rest only for hits. It stores nothing more.
- **Index.** While counting a block, write an 8-byte record for each end of each flow, bucketed by address. A record has
  all that a correction needs, so a move reads a few buckets and not the log.

Commit ec92014 has both, the rescan behind `LEASEMAP_RESCAN=1`. Each ran three times on a quiet 32-core VM, an index
cluster beside a rescan cluster, with `leasemap bench --rate 5000000 --duration 95s --close-delay 2s`. The log bypasses
the page cache, so tmpfs is the rescan's best case. All runs were exact, with no refusals.

| | Files | Flows per CPU-second | Correction p99, s | Bytes written a flow a copy |
|---|---|---|---|---|
| Index | disk, 4 GiB cap | 1.50M, 1.78M, 1.73M | 2.5, 2.5, 2.3 | 19.4 |
| Index | tmpfs, no cap | 1.74M, 1.73M, 1.49M | 2.7, 2.5, 2.6 | |
| Rescan | disk, 4 GiB cap | 1.29M, 1.28M, 1.14M | 24, 23, 25 | 14.0 |
| Rescan | tmpfs, no cap | 0.91M, 1.12M, 1.11M | 11, 12, 11 | |

The rescan read 380 to 450 MB a second from disk. It used less CPU there than on tmpfs, presumably because it made
fewer passes. It misses the 3 s even in its best case, so the index stays and the rescan was removed.

## What the index costs

It takes 16 bytes a flow on the leader for the 100 s or so until its window settles, which the rescan does not. The
cgroups peaked at 3.1 GiB with the index and 0.9 GiB without. These runs ended before the cap was reached, so they did
not test it. Longer runs of the memory scenario reached it, and [refused batches](../docs/performance.md#misses). The
rescan was not run in that scenario.

## Wrong guesses

- The record was planned at 12 bytes. It was cut to 8 so that the open indexes fit under a 4 GiB cap.
- A new leader at first worked out each move step again. It had to index every open block while live steps waited, so a
  move's deltas are now logged.
