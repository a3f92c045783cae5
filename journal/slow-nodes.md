# A slow node steps aside

## Problem

In 0.2.0 a dead node cost 2 s, and a slow one cost everything. One disk at 10 MiB/s among 33 nodes stopped all ingest
for as long as it lasted, and packets dropped between two nodes left every answer stale. Raft moves a lead only when
heartbeats stop, and those wait for no disk. A restart also waited for ever for any other holder that was gone.

## Who decides that a node is slow

| Option | For | Against |
|---|---|---|
| The roster's leader scores the nodes, as TiKV's placement driver does | One view of all | It may be the slow one, and its verdict must then be committed through the slow disk |
| Each follower times its leader | Works without the leader | A follower can't tell a slow leader from an idle one, or from its own trouble |
| **Each node times its own waits, and compares them with three neighbours'** | Needs no quorum and no write | A node that can't run at all can't judge; but then it misses heartbeats, and is dead |

Only the third was built. A slow leader does not use Raft's handover, which first waits for all its entries to reach
the successor. It tells its followers to treat it as dead.

Keeping a batch's bytes on only two nodes would also route writes round a slow disk. It is no cure alone: the slow
node would still lead shards, and count. So leads move, and a slow follower is simply left behind by the quorum.

## A broken link

Moving leads away from both ends of a broken link fails on three nodes: all leads end up on the third. Instead frames
take a detour through another node, below Raft, so no layer above has a rule for half-connected nodes. Probes race
directly and through two relays. A dead peer answers none, so its death is handled as before.

## Restarting without a node that is out

| Option | Result |
|---|---|
| Demote the absent node to a learner, by a change of configuration | Rejected on paper: a group of two voters that then loses a disk can never elect again |
| **A fence:** stop taking the absent node's messages, and leave with the other holders how far one had come | The fence answers the check of the disk in its place. `internal/cluster/diskcheck/fence.go` has the argument |

## Wrong guesses

- **A peer with a backlog is not sound.** When a node slows, its peers' queues grow too, so nobody could step aside for
  4 to 7 s. Soundness now looks only at a peer's disk and network (8904039).
- **The age of the oldest sync shows a slow disk.** It is a sawtooth, and one look often finds it short. A fading peak is used.
- **A starved node gets less CPU than its peers.** One held to a core, or beside 24 busy processes, got about as much as
  they did, and was judged only after 25 to 55 s. Its timers ran 20 to 40 ms late, against under 2 ms on a sound node.
  The next rule took late timers and little more CPU than the peers' (736850e). Then nodes that were only saturated stepped
  aside, 13 times in 6 clusters, and sank the other two. A starved node must now get under a third of its cores, while
  no peer's timers are late.
- **A node may copy its peer's detour.** Two nodes then kept each other on one for good, and a node whose relay had died
  went on using it, since it still heard the peer. Only a race now starts a detour.
- **Keeping a slow node's streams open spares the handshakes.** The probes timed out and moved anyway.
- **The simulation had slow disks.** It froze the whole node during a slow sync, so the node looked dead and was
  replaced. That hid the fault from 0.2.0's schedules (cf73cc3).
- **A copy catches up as fast as the network allows.** With one read for each small entry it took 117 s. Neighbouring
  entries are now read at once (200c741).
- **Raft's limit on bytes in flight held.** Entries were proposed empty and filled in later, so it counted nothing (26b49dc).

## Left open

[The runs on real machines](../docs/performance.md#slow-nodes-and-broken-links) show three things.

- A node leaves within about a second of its fault. What follows is a matter of capacity: on three slow VMs the other two saturate. One
  earlier run on quicker VMs (faefaf7, before standby streams) kept new edges at 1.3 to 1.5 s at p99 through slow disks and 25% of the CPU.
- Stepping aside can be worse than staying. A node with 25% of its CPU nearly keeps up, and its peers can't take all its work. Moving only
  some of its slots would be better, but the balancer sees a starved node as idle.
- One slow commit is enough for a verdict, though the leader can't tell its own fault from a stall of the network. A node that rests for no
  reason then blocks the verdict on one that is really slow. It should come back at once if a peer has the worse symptoms.

A comparison with and without standby streams, on two clusters each, was inconclusive: the VMs differed more than the variants.
