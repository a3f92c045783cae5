# What a flow log stores, and what it works out again

## Problem

A flow log must count each batch once, know its sources' progress, and drive stage 1 through
failovers, at 20,000 batches a second. Anything logged is written and sent three times.

## Decisions

**Batches are stored as sent.** Columns are bit-packed by the client, with time as gaps and a
dictionary where one pays. Byte-wide fields would have taken 14 bytes a flow before any
header; the log takes 12.5 with 10,000-flow batches whose addresses are scattered over a /8.

**An entry gathers for 20 ms.** At 10 ms, an entry's fixed cost in wake-ups and syncs was a
tenth of all CPU. A sender that waits for each answer would be held to 50 batches a second,
so an entry that such a one opens gathers for 1 ms.

**A count logs no deltas.** Any replica can work them out from the entries and a lease
position, and a new leader redoes one or two counts.

**A move logs its deltas.** The first version worked those out again too.
With one node paused at 1M flows a second, new edges then stopped for over 8 s:
a pending move touches every open block, the new leader had to read them all, and live steps
are numbered after it. With the deltas in the entry, the new leader only forwards them.

**A move is worked out before it is numbered.** Shards apply steps in order, so a numbered
step that takes a second would hold up every live step behind it.

**The shards are not asked where they are.** The last delivered step is logged with the next
count, and a new leader sends everything after it. Shards ignore repeats.

**Checksums go in pages of 32.** A conflict must be detected while a batch's windows are not
final, and one stuck probe can hold an hour of them. A map entry for each of 72M batches was
estimated at 1.7 GB; pages take under 5 bytes a batch. Once a page is dropped, a batch with a
later flow than any dropped one must be other content, so it still conflicts.

## Wrong guesses

- A late batch was attributed at once, on the belief that closed windows are settled. A batch
  is late if any one flow is, and its other flows may be in open windows. The fault test and
  the simulation both found it. Late batches now wait until all their leases are fixed.
- A request's `clock` was compared with the clock when it reached the log. A failover then
  looked like a slow clock. One slow reading after a good one is now forgiven.
