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
not test it. Longer runs of the memory scenario reached it, and refused batches. The
rescan was not run in that scenario.

## Writing it back early

Under the cap nearly all of the index's cache was dirty, and acknowledgements took 321 ms at p99. All but the newest
512 MiB now goes to the disk, a megabyte every 20 ms (commit 1b71138). One run of
`--scenario memory --duration 170s --close-delay 2s --cgroup DIR` at 2d51c7e then gave 39 ms at p99 and 429 ms at worst,
with no refusals. Other changes lie between the two runs, and they were on different VMs.

All writes rose from 18.2 to 19.6 bytes a flow a copy in runs of 150 s. That VM's kernel waits 10 minutes to write a
page, so an index that was written over used to be counted once. With the usual 30 s, all of it reached the disk anyway.

## Why it is not smaller

The target is 14 bytes a flow a copy, and the log takes 13.8. None of these was built; the figures are arithmetic.

| Option | Bytes a copy, with the log | Price |
|---|---|---|
| Today's 8-byte records | 19.1 | |
| 7 bytes, with a dictionary of ports | 18.5 | A lookup for each flow |
| 6 bytes, with 12 bits of time too | 17.8 | In a redeploy, two or three blocks a second must be read for exact times |
| Positions into the log, 11 bits an end | 14.7 | About 150,000 random reads a second for each log in a redeploy |
| 6 bytes, and a log that codes addresses by a shared dictionary | About 16 | A stored batch no longer stands alone |

A flow's time, source port and two scattered addresses take about 11 of the log's bytes, so a batch that stands alone
can shrink by a byte or so.

## Wrong guesses

- The record was planned at 12 bytes. It was cut to 8 so that the open indexes fit under a 4 GiB cap.
- A new leader at first worked out each move step again. It had to index every open block while live steps waited, so a
  move's deltas are now logged.
