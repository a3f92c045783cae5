# The join's table

This is release 0.2.0's table. [The next](join-redesign.md) keeps its slots, and has no tiles.

## Problem

The first profile at 5M flows a second put 65 ns a flow in looking up the two addresses, the
largest single item. The loop does almost no arithmetic; it waits for memory.

## Options

`BenchmarkCount` in `internal/ingest/join` decodes, joins, sums and indexes half-second blocks. The
figures are from alternating runs on a 32-core VM that other work kept busy, so only their
ratios mean much.

| Table | ns a flow |
|---|---|
| 32-byte slots: full address, owner and time of the last change (commit 788b64a) | 141, 146 |
| The same on huge pages | 154, 145 |
| 8-byte slots, eight to a cache line, on huge pages; full addresses and times in side arrays | 117, 113 |

The 8-byte slot holds an IPv4 address whole. For IPv6 it holds a hash, and a second load
checks the full address, so no answer rests on a hash. An address's id is its slot number,
which saves the address index a further table.

## Tiles

With that table the join still took 160 ns a flow, of 370 for the whole cluster. On one busy VM a random load cost
1 ns in a 4 MB table and 4 to 9 ns in an 8 MB one, and a cache line read in order cost 2 ns. The table, the hop counter
and the index were about 7, 6 and 13 MB, all in use at once.

A block is now scattered once into 16 by 16 tiles, by the stripes of the table that its two ends need (commit 5f4792c).
Each later step runs over the whole block with one stripe in the cache. Hops are queued by hash and summed a queue at a time.

| `BenchmarkCount`, each beside a run of the old code on a busy VM | Old, ns a flow | New |
|---|---|---|
| 8 by 8 tiles alone | 155, 168 | 147, 164 |
| Stripes fetched in order first | 183 | 141 |
| 16 by 16, one short loop for the common address, and queued hops | 165, 164 | 104, 105 |

Those new figures leave out the first filling of the table, which flatters them by perhaps 10 ns. On a quiet VM, six runs
each gave 106 to 119 ns, and the same within noise for 8 or 32 stripes, 32 queues, or a loop that touches slots first. Not
fetching a tile's chunks ahead was 2 to 9% quicker in all six.

| Flows per CPU-second at 5M a second, alternating on a quiet VM | a956c84 | After |
|---|---|---|
| `--batch 10000 --duration 45s --close-delay 2s`, at 6b69609 | 2.28M, 2.77M, 2.86M | 3.11M, 3.25M, 2.94M |
| `--duration 150s --close-delay 2s`, at f492d5e | 1.69M, 1.61M, 1.86M | 2.07M, 1.84M, 1.94M |

These include [fewer wake-ups](wake-ups.md) and other work between the commits. The host starved the 1.84M run of CPU.

## What failed

- The first tiled version joined a block for ever if it had millions of new addresses, and one stripe could overflow long
  before the table was full. Review found both, and room is now judged by the fullest stripe.
- Unpacking a column eight values at a time gained nothing.
- Queueing hops and index records by hash, so that each queue is counted or sorted within the
  second-level cache (commit f00759b), gained nothing: 118, 112 and 131 ns a flow before, and
  111, 121 and 142 after, alternating on a quiet VM. Writing to many queues costs what the
  random accesses did. It was taken out again. Queues paid later, once nothing else shared the cache.
- Huge pages alone did nothing that could be measured. They stay because they are one call.
- The first 8-byte version sent every address that had changed hands since the final
  watermark through a Go map. The benchmark's leases never change, so it missed this. On a
  cluster, where every lease was under 100 s old, the join cost 450 ns a flow and ingest
  refused. A side array of change times cut that to about 90 ns, still with one more cache
  miss. A second flag, for addresses that changed in the last 4 s, removed the miss.
- Timelines were first loaded from the settled time. A probe's backlog lies wholly before
  that, and would have taken the slow path, so they are loaded from the final time.

## Choice

Addresses enter the table when a flow first names them, so a new leader starts at once. They
leave only when the table is rebuilt, which also drops the address indexes. That is simple,
and rare unless over a million addresses that nobody holds pass through.
