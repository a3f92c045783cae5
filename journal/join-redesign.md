# A join whose cost follows the work

## Problem

Release 0.2.0's [table](join-table.md) used every bit of its words, so ranges, networks and failed flows had no place. It also
fell behind on fleets unlike Kestrel's:

- Every address that a flow named took an entry, so one-off outsiders filled the table and had it rebuilt.
- Each event read its address's whole timeline again.
- After a lease outage, each block rebuilt the difference of the whole backlog. Ten minutes were never caught up.

Unless a figure says otherwise, it is one run on a 32-core VM that other work kept busy, and only large ratios mean much.

## What it is now

| Part | Design | Commit |
|---|---|---|
| The table | Lists only IPs with leases of their own, so a miss is an answer. Ranges are in a prefix trie | 697b205 |
| A flow's traits | The port and marks get a code for each block, so a further mark costs no bit of a record | 697b205 |
| Older positions | A log of changes, in place of a difference for each block | 697b205 |
| A backlog | If a block has far fewer flows than there are changes, every flow is judged. So it costs no more than its flows | 697b205 |
| The index | A record for each end. An unlisted end is filed under a hash, and spelled out | 7354ace |
| An address's holders | A timeline in which a change makes a hole, and keeps what it hid. Only holes are read | bad8aa1 |

With `--lease-outage 10m --rate 5000 --progress stated`, the windows settled 6.3 s after the source came back, and new edges took
0.35 s at p99. After 60 minutes, played 30 times as fast and so in fewer blocks, they took 35 s and 1.25 s. A node then peaked
at 2.4 GiB, since each worker logs all the changes.

## Tiles or chunks

0.2.0 scattered a block into tiles, so that one stripe of the table was in the cache. Now 256 flows' slots are fetched in one loop
and compared in the next (cc968e0, e0a75ae).

| `BenchmarkSecond`, ns a flow to count | Tiles, bdf1205 | Chunks |
|---|---|---|
| Plain | 99 | 95 |
| Clusters | 124 | 106 |
| IPv6 | 249 | 179 |
| A third outsiders | 142 | 194 |

Chunks need no second copy of the block, and keep a batch's flows together. The outsiders' loss was in decoding mixed families, which
7354ace rewrote.

## Finding an unlisted end

At first a flow with an unlisted end had one record, under its listed end. But every new container is unlisted until its lease
comes, so each pass read all such records of every block: 6 of the join's 29 CPU-seconds with `--shape clusters`. A second record
costs 13 bytes more for IPv4 and 26 for IPv6, and only a changed range now reads them all.

## Busy addresses

| Option | `--shape jobs --rate 2000000` |
|---|---|
| Read a stretch around each block's times, in both versions (697b205) | 24 of the join's 66 CPU-seconds read the lease table. Correction 36 s at p99 |
| Holes (bad8aa1) | 5.4 s. But the CPU was no lower: each flow searched its timeline and its address's changes |
| Remember four verdicts an address during a move (947401f) | 4.4 s at 4f73b2c, for 1.7 times the CPU of Kestrel's fleet beside it. `BenchmarkSecond/hot` went from 303 to 230 ns a flow |

## What it costs

`leasemap bench --rate 5000000 --duration 100s --close-delay 2s`, alternating on a quiet VM:

| | 2c14773, `--shape kestrel` | 8620f5e, `--shape clusters` |
|---|---|---|
| Flows per CPU-second | 1.84M, 2.17M, 2.09M | 1.64M, 1.72M, 1.63M |
| CPU-seconds in the last 30 s, and the join's | 68 to 71; 24 to 25 | 92 to 96; 36 to 39 |
| Correction, p99 | 1.32 s in all three | 0.86, 0.79 and 1.76 s |

That is 27% more CPU, where the target was 10%. Of the join's 14 s more, 4 were single lookups, mostly in ranges, and 4 were moves and
their rows, with passes 0.3 s apart. [The cost of stage 1](stage-1-cost.md) goes on from there.

## A late /8

Four events, 5 s apart and 80 s or more late, leased and released a /8 of outsiders and the pods' own /8, under
`--shape strangers --rate 2000000` at 947401f. New edges took 0.99 s at p99 and 1.1 s at worst, and the final windows were exact. Other
corrections waited up to 16 s, since each event has every open block's unlisted ends read.

## Wrong guesses

- The search for the listed IPs in a changed range was shared by blocks, and outlived the table's growth. A block that was counted
  later at an older position then missed a move. The random trials never did that; it was found by reading (ac683f8).
- Spacing passes by 12 times their work, up to 2 s, took Kestrel's corrections to 2.4 s at p99 on a busy VM. Only passes that take over
  a third of a core are now more than 1 s apart.
- One shortcut for each address was to make older versions quick to find. Two versions would take turns to overwrite it, so the changes
  now form a skew binary list.
