# Bytes between zones

## Problem

Clouds charge for them, and by estimate they cost twenty times what the nodes do. The goal is 20 bytes a flow. **It is not met: a flow still takes 37 to 42.**

`leasemap bench --zones 3` spreads nodes and probes over three zones. Probes count at their sockets, and nodes in `leasemap_other_zone_bytes_total`. TCP's headers are left out.

## Each way by itself

These are single runs of `bench --zones 3 --duration 20s --queries 0` on three nodes, and all were exact. Another seed gave 42.4 for the first figure in bold. The trials are commit 2429c9f54, which is in the history but was not merged.

| Bytes a flow, at 300,000 a second | From probes | Between nodes | All | All, at 2 million |
|---|---|---|---|---|
| Today | 8.7 | 33.6 | **42.2** | **36.6** |
| Each probe's log is led in its own zone (`TRIAL_OWN_ZONE=1`) | 0 | 33.8 | 33.8 | 28.1 |
| The third voter gets headers and checksums, and no flows (`TRIAL_DIGEST=1`) | 8.7 | 21.3 | 29.9 | 24.1 |
| Both | 0 | 21.3 | 21.3 | 15.5 |

A batch has 13 bytes a flow, and two of three cross from the probe. The other 8 between nodes are steps and all else, which fall to 2 at the higher rate. So only both ways together reach the goal.

## Packing

| Bits a flow, in 400 batches of 250 of Kestrel's | Time | Source | Destination | Source port | Port, marks and header | All, in bytes |
|---|---|---|---|---|---|---|
| Today | 25.1 | 24.7 | 24.7 | 15.0 | 12.9 | 12.8 |
| The shorter of that and a Rice code | 23.4 | 24.5 | 24.5 | 15.0 | 12.9 | 12.5 |

zstd over all 400 together gives 12.5 too, for 300 ns a flow, and S2 nothing. With four regions' addresses a flow has 14.3 bytes, and 13.7 under zstd.
The wrong guess was that packing had much to give. Nanoseconds and ephemeral ports are 38 bits of noise, and one batch seldom repeats an address. Three percent is not worth a format.

## Why none of it is in the product

- **Two copies of the flows are 26 bytes,** so nothing reaches 20 while both followers get them.
- **The digest changes what is safe.** The trial only counts bytes: its third voter still commits, and may be elected with no flows to count. A real one must not vote for a batch that only the leader holds, must not lead,
  and must get whole batches as soon as either other copy is slow. After a zone's loss, unsettled flows would have one copy until it had fetched them.
- **A source's slot is a hash of its name,** so that a retry meets its original. The trial adds a suffix to each probe's name until that falls in its zone. Real probes are announced by name, and slots move with the load.

The next thing to try needs no new names. A probe sends to the copy of its log in its own zone, which forwards the batch and keeps it. The leader's entry then goes back to that follower as references, or whole if it lacks one.
That spares the same 8.7 bytes and leaves Raft's rules alone, but costs a forwarded call for two batches in three.
