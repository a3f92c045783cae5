# Credit, and live flows first

## Problem

Three things turned a short trouble into a long one.

- A log refused all flows once any shard had lacked a step for 5 s, so one slow disk among 33 nodes stopped ingest.
- A refused batch was read, checked and answered, and then came again. [Overload](overload.md) cost a quarter of the rate.
- Backlogs went in oldest first. After all probes were cut off for 71 s, the map stayed behind for 45 s more.

## A shard that lags

| Option | Judgement |
|---|---|
| Keep only the lagging shard's parts in memory, up to a bound | Kept |
| Drop them, and count those blocks again when it returns | Not built. It lifts the bound, but counts every flow twice |
| Never refuse for shards | Not built. When most are slow, that is the only sign that the cluster is overloaded |

A new leader does not know which shard lacks what. Counting all pending steps in order would hold the sound shards up for
as long as the lag had lasted, so it counts three steps ahead of each shard that answers.

## Credit

| Option | Judgement |
|---|---|
| Stop reading, and let TCP push back | Not built. A live batch would wait behind a backlog in the same socket, and a sender could not tell a full node from a dead one |
| Ask before each batch | Not built. It doubles the reads and writes of a steady probe, which are most of what a small batch costs |
| Each reply renews its credit while there is room; otherwise the stream asks, and waits its turn | Kept |

How a log's room becomes credit has since [been replaced](budget.md). Credit that streams keep is not set aside, since 20,000 probes would need more than any queue should hold. So the hard
bounds still refuse when too many spend it at once. A node that only forwards has no room to share out, so its senders are
refused as before until they have moved to the leader.

On the Kestrel load, in three alternating runs of 35 s on a 32-core VM, at 751eb10 and with credit on top:

| | Flows per CPU-second | Acknowledgement p99, ms | Seconds that the VM waited for its host |
|---|---|---|---|
| Before | 1.85M, 2.17M, 1.97M | 32, 28, 30 | 4, 2, 42 |
| With credit | 1.85M, 1.84M, 2.04M | 31, 55, 28 | 31, 133, 2 |

The median is 6% lower, and the runs of one build differ by more than that.

Overload was measured only on a machine that had several times more work than cores, one run each, with nodes of one core,
batches of 1,000 and `--scenario overload`. Release 0.2.0 ran beside it on other cores, which were a quarter faster: with the
cores swapped, both took 10M of 24M. Every run was exact.

| Offered | 12M | 24M | 44M |
|---|---|---|---|
| Taken with credit | 10.7M | 10.8M | 6.2M |
| Taken by 0.2.0 | 12.0M | 13.2M | 6.8M |

So twice the load costs nothing, and four times is not shown. That scenario adds probes, 44,000 in the last column, and each
has one batch at a time, so it pays for an ask and a grant every time. At 24M the stream loop took 11% of a node, against 16%
in 0.2.0. `--surge` has the same probes send more.

## Live flows first

Shards apply a log's steps in order, so counting newer blocks first would show nothing sooner. Admission keeps backlogs from
forming a queue instead. In the probe, a sender chooses its batch only when it has credit. One that chose first would hold
a stale batch by the time its turn came.

On that machine, 3,000 probes with 3M flows a second were cut off for 60 s. From 5 s after, a new edge took 1.7 s at p99, and
26 s in 0.2.0 beside it, whose generator was paused for the cut.

After 12 s of 40M flows a second and then 5M, it first took 47 s at p99 and 3.4 s at the median. Eight million uncounted flows
are 3 s of work for one shared core, and that queue outlasted the surge. Live credit now also stops at 3 million while steps take
over a second. The same run then gave 3.7 s and 1.5 s, though the machine was less busy too. It took 10.1M during the surge.

A backlog drains oldest first, so that stated progress moves. That broke the rule for a missing `seq`. Live batches that get
in during an overload cut the backlog into many gaps, and each gap's wait ran out while earlier ones were draining. The wait
now starts again when the gap before closes, and while an earlier run's spool arrives.

The first share for backlogs was only a part of the live flows. A simulated replay over a lossy link had none, and was
refused for as long as steps were slow. They now have a least rate as well.

## A standby stream

On 4-core VMs with TLS, the handshakes of a lost node's 6,700 probes took both survivors' CPU for 4 to 5 s. Each sender now
opens a second stream beforehand. One run of each, side by side on the busy machine, had 10,000 probes, TLS, two threads a node,
and a node killed:

| | New connections in the first 2 s | Acknowledgement: p99, worst | New edge: p99, worst | Memory of a node before the kill |
|---|---|---|---|---|
| Without | 3,450 | 1.11 s, 3.15 s | 1.98 s, 2.03 s | 508 MiB |
| With | 1,250 | 0.72 s, 2.20 s | 1.92 s, 2.06 s | 555 MiB |

Handshakes did not saturate those nodes, so this shows that they are spread, and not what that gains. Standbys double the
connections. A node that ran out of open files had exited, so the listener now keeps 1,024 from clients.

With nodes that got about half a core each, neither build got 20,000 probes connected at all: handshakes timed out and began
again. That is not fixed.

## The tail of acknowledgements

A build that logged every turn of a lane over 20 ms ran the Kestrel load, and timed each slow batch in the generator too.

| Suspect | Found |
|---|---|
| Garbage collection, or a stalled process | No stall of 20 ms on the VM above |
| New segments, spares and deletes | One turn of 35 ms in six runs there. No slow delete in a run that deleted throughout |
| Writes to the log | 20 to 40 ms, on all nodes at once, since they share a disk. The run with a p99 of 55 ms had 22, and the other five one at most |
| Snapshots of a flow log | Copying 6,700 sources holds its lane for up to 37 ms there, and 56 ms on a busy machine, where it delayed that log's batches alone |
| The generator | On a busy machine, up to 30 ms of a slow acknowledgement passed before the batch had left |

No single turn on a batch's path reached 100 ms, so the worst cases are several of these together. The snapshot is the one
that is the node's own, and it is not fixed.
