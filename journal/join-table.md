# The join's table

## Problem

The first profile at 5M flows a second put 65 ns a flow in looking up the two addresses, the
largest single item. The loop does almost no arithmetic; it waits for memory.

## Options

`BenchmarkCount` in `internal/join` decodes, joins, sums and indexes half-second blocks. The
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

## What failed

- Queueing hops and index records by hash, so that each queue is counted or sorted within the
  second-level cache (commit f00759b), gained nothing: 118, 112 and 131 ns a flow before, and
  111, 121 and 142 after, alternating on a quiet VM. Writing to many queues costs what the
  random accesses did. It was taken out again.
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
