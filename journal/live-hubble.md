# Following Hubble Relay

## The problem

The probe is blind on Cilium. The import's reduction needs a whole capture, since it folds the views of one connection into each other. Relay's stream has no end, no cursor and no heartbeat.
Cilium 1.20.6's server code shows more:

- Relay retries a node with the first request, so a replay can begin anywhere in a stream. It reports the break up to 10 s later, and never the return.
- If a node's stream ends as cancelled, as when the node is listed anew, Relay reports nothing and never retries it.
- Relay lets its last 100 events go only after a second with none. At 2 events a second, each is 50 s late.
- A node never sends its newest event.
- Events name `default/node-1`, where the list of nodes has `node-1`.

## One reducer

| Option | Outcome |
|---|---|
| A second reducer that works event by event | Not built. It would repeat every rule for NAT |
| Reduce each window once it is over | Not built. A new edge would wait for up to 22 s |
| Reduce a copy of the last 30 s again and again, and mark what is sent | At 5,000 flows a second a pass took 2.1 s, and the map fell 18 s behind, in 548 MiB |
| **That, but between whole passes reduce only the last 3 s, for handshakes** | 2.4 s behind, in 371 MiB. Copying in order of time and smaller indexes came with it, and were not timed apart |

The mark is one of a window's signs, so a fold carries it along: a view that was sent before the other came is not counted again. A connection keeps its first window while it lives, since some views are known only by beginning together.
With repeats and restarts, the stream gave exactly the import's records on 400 generated captures and on all in `testdata`.

Replays need no set of `uuid`s. A connection is made of minima, maxima and unions, so a repeat changes nothing.

A node's buffer may hold only seconds, so a restart can't rebuild the connections from a replay. They are saved beside the spool's steps, and not in them, where they would fill it during an outage of the map.

## Proving that nothing is missing

A node's events count as whole only once the stream has gone on for 12 s more, since a report may be on its way. After a break, the node must replay an event from before that point, or have a buffer that has yet to fill.
The price is a needless notice when a buffer covers the break but not those 12 s.

A quiet node and a forsaken one both send nothing. `GetNodes` gives each one's count of events, which tells them apart, and its uptime, which shows a restart that happened unseen.

A notice begins at the source's progress, or at its batch's earliest record. So a gap that is found late is dated by sending the node's last event as a witness. A source for each gap would have been exact, but a slow clock would have made one each second.

The model test plays random faults on a simulated Relay. 300 seeds found one flaw, and 1,500 another:

| Flaw | Rule now |
|---|---|
| A quiet node that Relay never attached passed for idle, and its windows closed | A node that owes a replay is not idle |
| A crash cut a notice short | The notice's end is saved |

Of eight planted faults it missed one: taking any replay as proof. The node's own report of a loss hid that, so one case now has none, as happens when the node writes during the rewind.

Two more flaws needed a list that takes time to come, as it does with 150 nodes. Events overtook it. A quiet node then seemed to owe events that had come, and a new one seemed to be gone.
Both got notices in a sound fleet, and the first also broke the stream. A list now speaks only for what came before it was asked for.

## Clocks

With one of two nodes 3 s slow, the map had 15% too many flows, and at 8 s fast 40%, with no notice. The nodes put one call in two windows. We had assumed that anything under 30 s was harmless.

| Option | Outcome |
|---|---|
| Judge by how late the stream's events are | Not built. A replay or a backlog looks the same |
| Correct the times | Not built. No call gives a node's clock, and a replayed event would get another time than its first copy |
| Leave the node's events out | Not built. It loses the callers that only that node sees, and all of them if the agent's own clock is off |
| **Prove that the clock is off, and say so** | If a node's count rose by three since a list, its newest readable event is later than that list. A request for that one event then shows a slow clock. Every changed window had a notice at -20, -3 and 8 s |

A notice left the counts wrong, and a clock under 2 s slow can't be proven off. So the reducer has rules that need no clock. What they doubt waits until its window closes, and is then a witness.

| Rule | What it prevents |
|---|---|
| Within 30 s, a connection counts only in windows that one node saw it in | One packet counting in two windows |
| Two calls that only different nodes' clocks keep from being tied don't count at a node's or a Service's address, and give `flows_lost` | A translated call counting on both sides |
| While some node has a gap or a wrong clock, no call counts at such an address, unless it failed there | A call ending at a Service because its backend's view is late |

The first rule applies where some node is known to see the whole connection, or a notice stands. Otherwise the nodes may see different packets, and each window is real. Having only the first reporter count was rejected, since its gaps would lose calls that the other node saw.
The last rule has a price: while a node is out of Relay's reach, host-network pods' calls are only possible, and their failures as callers raise no alert.

On Cilium's own servers, 400 direct calls between two nodes counted 460 times with one node 1.5 s slow, and 722 times with it 8 s fast. Both are now 400. Of 400 masqueraded ones, 39 also counted for the node at 8 s, and now none does.
At 2,000 flows a second the agent took 0.21 cores and 148 MiB before, and 0.22 and 169 MiB after. Those are single runs, side by side at a load of 150.

The second rule first took unrelated calls for views of one, since ports repeat within 30 s. In generated fleets with right clocks and 50 calls a second, it lost 145 of 6,000 health checks from one balancer to ten nodes' ports,
and 44 of 6,000 calls from nodes to three others. Each loss gave `flows_lost`. It now leaves out those two shapes, which lost none before it. A skew too small to prove could then count such a call on both sides of its translation.
Two facts tell the shapes apart, and are used within 4 s. Relay's list has each node's address, so a masqueraded call is one that comes from the node that saw the pod's. And a node that passes an outside call on sees no reply, where a health check has one.

Relay lists one address of each node, so a masquerade to another went unseen. An address that is not listed may now be any node's. That costs a witness and a notice
when a node calls from such an address within 4 s of a pod, with the same port and callee. Its rate was not measured.

## Events that never come

| Cause | Rule | Rejected |
|---|---|---|
| Cilium's rate limit returns from `__send_trace_notify` with no report. A node that sits at its limit looks like one with just that traffic | The follower reads the limit from Cilium's ConfigMap. Tokens come each second, so a drop needs that many events within two gaps between lists, and such a node has a gap. The price is a needless notice from half the limit on | `cilium_bpf_ratelimit_dropped_total` is exact, but needs a scrape of every node. A flag for the limit would go stale |
| A node holds its newest event back, which may be a backend's only view | The counts show in which seconds that event lies. A call of then that ends at a Service or node port, with no answered handshake, is a witness, with a notice | Keeping its window open, which one quiet node would do for good |

The ConfigMap alone missed a limit in a `CiliumNodeConfig`, or in the DaemonSet's arguments or environment. The follower now reads all three, and gives every node the least limit.
Matching selectors would spare some notices, but needs every node's labels as they were at its agent's start. With no Kubernetes it logged a warning and went on. It now refuses, unless the defaults are declared.

## An old copy of the directory

A copy replays what later runs have sent, under new names. The log reader had the same flaw. Nothing in a directory can show that it is old.

| Option | Outcome |
|---|---|
| Count nothing from before a start | Not built. Every restart would cost a gap |
| Claim the next seq of the last run, and take a conflict for proof | Not built. A log forgets the checksums of final windows, and then calls any empty batch a duplicate |
| Compare the source's progress | Not built. It stands still for up to 8 s while flows are sent |
| **Ask the cluster for the source's last batch, and stop if the directory did not make it** | Built. Nothing is sent before the answer, so the verdict needs no file, and reading goes on while the cluster is away |

Runs were first named by the clock alone. With that set back by 40 s between two runs, an old copy of the log reader's directory passed. A run's name now also exceeds the directory's last.

## Drops and refusals

A dropped SYN was sent as failed after 1 s. With a repeat that got through at 3 s, 12 of 12 calls were failed, and now none is. The price is that a policy's drop shows 3 s later. A reset does not wait.

Socket balancing kept `probe_blind` and its alert on for ever, so the alert could not tell of a real gap. With no notice at all, a Service with no backend would get an all-clear. So it has a code of its own, with no alert.

## The client

Cilium's module has 281 others in its graph, and does not build with our Kubernetes client. Two calls need only HTTP/2 from `net/http`, and `protowire`. A module that only tests use checks that reading against Cilium's types, and plays nine faults on its servers.
Those scenes first shared one map, and seemed to get no notices: a window shows only the first of each kind. Each now has its own.

## Fine points of the follower

A new connection shows in about 3 seconds. The stream has every answer, so a SYN that gets none fails, as in an import with `--unfiltered`. After a break, the agent reads what each Cilium node still has in its buffer, and marks any gap with `probe_blind`. A busy node fills that buffer in seconds, so raise Cilium's `hubble.eventBufferCapacity`. During a gap, or while a node's clock is wrong, calls to or from a node's own address show only as possible. If `--dir` is lost, start with an empty one and the same `--source`.

Cilium can be set to drop events with no report, so the agent also reads its ConfigMap, its `CiliumNodeConfig`s and its DaemonSet, with kubectl's configuration or its pod's account. If the ConfigMap is not `kube-system/cilium-config`, give `--cilium-config`. Windows get `probe_blind` while a node has over about half the events that the lowest `bpf.events.default.rateLimit` allows, while trace or drop events are off anywhere, and until the settings have been read. With no access to Kubernetes the agent refuses to start, unless `--cilium-config none` declares that those are unchanged. Keep them out of any other `configSources`.

In a Cluster Mesh, run one follower for each cluster. Each takes only its own cluster's nodes, so give it Cilium's name for that with `--cilium-cluster`, unless `--cluster` is the same. A call between two clusters counts in the caller's, and is only possible if that has no follower. A request that the callee's layer 7 policy turns down then does not show as failed.
