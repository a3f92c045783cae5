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

## Fine points of the Go client

The client learns the other nodes from any one, and sends each batch to the leader of its source's log. When the leader changes, the old node forwards, and senders move over a few at a time, so that a fleet does not reconnect at once. Each source also keeps an idle stream to a second node, opened 5 to 25 s after its first, and fails over to that without a handshake. Behind a load balancer or a tunnel, set `OnlyNodes`. Requests to an advertised address name the cluster in a `Leasemap-Cluster` header, and nothing is sent there until an answer has repeated that header. The client follows a new cluster from the nodes that you gave it, or from a known address once no other answers. But it takes no other cluster at a member's own address while every flow log of its own has a leader, and one of those answers. Nor does it at any address within 30 s of seeing its own at work, unless every member has failed since. So to move senders, stop the old cluster or restart them. A node of any other cluster answers 421. Flows travel on long-lived streams; set `Transport` to `client.HTTP` or `client.JSON` where a proxy can't pass an upgrade.

A query goes to the next node when one fails or has not answered in a second. After a stale answer, a second node is asked, unless two were both late in the last 2 s. After two busy nodes, no third is asked. A node that calls itself [slow](../docs/operating.md#slow-nodes-and-broken-links) is asked last. A token or certificate that fails at one node is tried at another. A refusal is an `*api.Error`.

A stream sends a batch only against credit from its node. While the cluster has no room, batches wait in the probe, and answers warn with `ingest_refusing`. HTTP senders get 429 instead.

A batch is *live* for 5 s after its newest flow, by the probe's clock, and is then *backlog*. Live batches go first, newest first, so the map is current again as soon as an outage ends. The backlog follows oldest first. It gets all the room that live batches leave, and about a ninth of the cluster's rate in any case. Progress never passes a batch that is waiting, so its windows stay open. For that, a probe that does not call `Advance` sends an earlier run's spool before any batch of its own.

With a `Sender`, `SendNext` lets you choose a batch once there is credit for it, and `Offer` gives a batch up after a second without credit.

### The fate of a batch

| Fate | Meaning |
|---|---|
| `Saved`, `Duplicate` | It is on two nodes, and counts once. |
| `Late` | Its flows from before `ClosedBefore` are in the late ledger, and in no total. The others count once. |
| `Refused` | Nothing was saved. |
| `Unknown` | The sender stopped after an attempt that had no answer. It counts whole or not at all. |

After a timeout, a 429 or a 503, the same batch is sent again until it has a fate. The first attempts time out after about a second and move to another node. A stream waits up to 5 s more for a node that is answering the client's other senders, or half a second if it has a standby, and the timeout grows while the whole cluster is slow. Over HTTP, large batches go one at a time after one has failed slowly, and lease requests get smaller. A wait for credit has no limit while the node says that it is alive. A probe also outlasts a wrong token or certificate: it tells `OnError`, and tries again every 5 s.

A probe keeps a batch that is refused with 422, and `Flush` then returns `ErrKept`. One from the future is tried every 5 s. One that has expired, or whose name is taken, holds no progress, and is tried again only after a restart. Kept batches count toward the bound, and `DropKept` discards them and reports their flows as lost. A flow goes in a separate batch, so that it can't get others refused, if it is older than the probe's stated progress, over 30 s ahead of its clock, or over an hour older than the rest of its batch.

### The spool

With `SpoolDir`, each batch is synced to disk under its name before it is first sent. After a restart or a power cut the probe sends what it finds as a backlog, and the cluster drops what it already has. The probe states no progress past a batch that is still in the spool.

| Event | Result |
|---|---|
| Crash or power cut | Flows added since the last batch or `Sync` are gone: up to `BatchDelay` of them. |
| The spool is full | `Add` waits. Nothing is dropped. |
| The disk fails, fills, or does not answer for 10 s | Batches wait in memory and are still sent. `Sync` waits for the cluster. |
| A file is damaged | Its flows are reported as lost, unless the cluster has them, and it is then renamed to `.damaged`. |
| A file can't be read, or its volume is away | It is kept as a refused batch is. After a minute, or at a start, its flows are reported as lost. |
| A probe is away for over 5 minutes | If it is one of few, windows close without it, and its backlog is `Late`. |
