# The client: progress, timeouts and the spool

**Problem.** A probe must state progress without ever passing a flow that the cluster lacks, with several batches in flight, after its own restart, and when one batch is refused.

**Progress.** One option was to store the caller's mark with each batch and state that of the last unbroken run of acknowledgements. That needs marks in the spool, and one refused batch blocks all later progress. The probe instead states the lesser of the caller's latest mark and the earliest flow time in any other batch that is not stored. A batch's header already holds that time, so a restart needs nothing more. An automatic "clock minus lag" mark was rejected: under backpressure the caller holds older flows that the probe can't see.

**Strays.** A batch is late or refused as a whole. Splitting one after a refusal is unsafe, since an earlier attempt may still be saved under the old name. So strays are split off before the batch is named.

**Timeouts.** An attempt waits 1 s, or three times the slowest recent answer, and longer from the second timeout in a row. A node that times out is passed over by all of a client's senders for 3 s, but any answer from it clears that, so one slow batch does not move thousands of streams.

**Reconnecting.** Moving at once was the wrong guess. With TLS and 20,000 probes, handshakes starved the open streams, which timed out and reconnected in turn. Now handshakes take turns on half a node's cores, a stream waits for a node that is answering other senders, and a sender whose batches are forwarded moves to the leader with one attempt in eight (commit 2727651).

**Spool.** One file a batch, synced and renamed, was chosen over a segmented log, without measuring the latter. A probe makes about one batch a second, so two syncs a batch are affordable, a torn write differs from damage by its name, and nothing needs compacting.

**Measured,** once each, with three nodes on loopback on a shared 32-core machine at a load average near 80. Each probe sent 1,000 flows at a time over six source names.

| Fault | Result |
|---|---|
| No spool; kill one node, restart it, pause another for 7 s | The longest waits for an acknowledgement were 1.08 s (kill) and 1.03 s (pause). 1,504,000 flows added, and as many counted. |
| With spools; the same faults, and `kill -9` of one of three probes while the node was down | 2,943,000 flows synced, and as many counted. 3,000 came back as duplicates. |

A real power cut was not tried. The tests only rebuild the directory as one could leave it.
