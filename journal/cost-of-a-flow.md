# Where a flow's cost is left

## Problem

Release 0.2.0 takes 2.2M flows per server CPU-second, and the target was 3M. On real VMs the network costs about as much again.
So designs that move fewer bytes or make fewer calls came first, and tuning second.

`perf` on three nodes at the Kestrel load, without TLS and on a busy VM, showed no large part. The kernel had 42% in all.

| Share | Part |
|---|---|
| 27% | The join: counting 18, the index 5, draining 4 |
| 12% | Writing replies. On loopback that includes their delivery |
| 9% | Zeroing the index's page cache, which ends when its files are first used again |
| 9% | Go's scheduler and its monitor thread |
| 7% | Polling, reading and checking batches |
| 6% each | The mesh; queries; the write-ahead log |
| 5% | Applying batches, on three copies |
| 4% | Shards applying steps |

## What was kept

The benchmarks ran on a busy VM. [Performance](../docs/performance.md) has what the changes add up to.

| Change | Before | After | Benchmark |
|---|---|---|---|
| Scan plain JSON lists straight into a batch (2fcd1e2) | 1,500 ns a flow to decode | 170, with encoding | `DecodeFlows`, `TranscodeFlows` |
| Unpack columns with AVX2 (71c5627) | 1.5 ns a value | 0.28 | `Unpack` |
| Fetch an entry's sources together (aea0971) | 2.9 to 3.5 µs a batch, with cold caches | 1.0 to 1.6 | `ApplyBatches` |
| Use entries' and small bodies' buffers again | 15% of a node's garbage was gathered entries | | Not timed alone |

The JSON scanner knows only the usual spelling, and leaves any other body to the library. So it needs no refusals of its own, and a
fuzz test holds it to the library's result and to `encoding/json`'s. The library alone was no quicker than 0.2.0's reader.

## Smaller batches

A batch of 250 flows has 25 bits a flow for time, 24 or 25 for each address, 15 for the source port and 9 for the other port. The
first four are random in the fleet, and take 86 bits at the least. So no coding of a batch alone saves much more than a byte.

Commit 71c5627 had the leader store a column's few outliers apart, so that they did not widen the rest. It kept the checksum of the batch
as sent, so no sender had to change. Commit 54221f9 removed it.

| Bytes a flow | Kestrel | `clusters` | `ipv6` | `strangers` | `drawn`, seeds 1 to 4 |
|---|---|---|---|---|---|
| As sent | 12.84 | 13.05 | 26.73 | 18.80 | 30.06, 12.25, 19.78, 11.96 |
| Patched, for about 5 ns a flow | 12.85 | 13.06 | 26.74 | 18.45 | 30.03, 12.25, 19.44, 11.96 |

The guess was that one outside address widens a column from 24 bits to 32. The fleet's outside is the /8 next to its pods', so that costs one bit.
A real fleet with a few public addresses in each batch might gain up to 2 bytes, and its captures should decide that.

A dictionary for a stream would pay with real probes, whose flows have one end among a machine's few pods. A batch's own dictionary
already does that. The simulated probes draw both ends from the whole fleet, so a stream seldom sees an address twice.

## Bytes on two nodes

This was not built, and the figures are arithmetic. The third copy would get only each batch's header, about 0.4 bytes a flow.

| | Three copies | Two |
|---|---|---|
| Bytes a flow between nodes | 27 | 14 |
| Disk for a flow, all writes, for each of three nodes | 19 | 15 |
| An acknowledgement waits for | The quicker of two followers | One named follower, until the log has recorded another |
| After a node's loss | Two copies, and no hurry | One copy of two thirds of the flows that are not final: 4.5 GB or more to copy at 5M a second |
| A new leader | Has every block | May have to fetch every open block before it can correct one |

It is the only design found that cuts the network by much, and it still misses 14 bytes. It saves while all is well, but three nodes miss their waits
when one has failed. Then the two that are left must both hold everything, as now, and repair besides. So it lowers no peak, and gives up a copy.

## Fewer calls

- **`io_uring`** was not built. A probe sends a batch a second, so each read and each reply is on another socket. Their time is in TCP and its
  cache misses, which a ring keeps. Entering the kernel and finding the file were about 2% of the process.
- **Frames between nodes** were few already: a commit index rides on the next entry, and one flush serves all groups.
- **A beat of 32 ms** in place of 20 gave 1.83M flows per CPU-second against 1.80M, and a median acknowledgement of 30 ms against 20.
  **Timer slack** of 0.4 ms on top of that, which slows Go's monitor thread, gave 1.87M. It needs the process to execute itself again. That was one run
  of four clusters side by side; in two others the VM could not keep up. Neither was kept.

## Profile-guided builds

In the same run, a build with the Kestrel load's own profile gave 1.82M against 1.83M. The time is in the kernel and in cache misses, and the hot loops were
inlined by hand already. A `default.pgo` would also compile every dependency again for the main package, so there is none.

## The sum is a loss

With all of this, binary batches still [cost more than in 0.2.0](earlier-figures.md#against-release-020). The guess that the two had been level came from
separate runs on different VMs. Side by side on a shared VM, 15 s of `perf` at the Kestrel load gave these CPU-seconds, from one run:

| | 0.2.0 | After e00da2e |
|---|---|---|
| Queries, their hints, and the opening of standby streams | 2.4 | 5.0 |
| The scheduler, and waking threads | 5.3 | 7.1 |
| The Raft driver and the mesh | 4.4 | 5.9 |
| Reading, checking and answering batches | 9.0 | 9.8 |
| Applying batches, and the log's bookkeeping | 2.2 | 3.1 |
| Shards applying steps | 1.1 | 1.7 |
| The join, with its index's page cache | 14.2 | 14.2 |
| All | 41.8 | 50.4 |

Standby streams were still being opened in that stretch. They took about 2.5 s of the first row and an unknown part of the second, which a node pays once.
A query with an unconfirmed edge now also calls the control leader for hints, and Raft copies each proposal.

JSON's cost is now mostly HTTP's. Scanning and encoding were 11% of a node, and the scheduler with its monitor thread 26%: each request wakes threads as it
arrives, where streams are read together on the beat.
