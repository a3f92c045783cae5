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

[The runs on real machines](#runs-on-separate-machines) show three things.

- A node leaves within about a second of its fault. What follows is a matter of capacity: on three slow VMs the other two saturate. One
  earlier run on quicker VMs (faefaf7, before standby streams) kept new edges at 1.3 to 1.5 s at p99 through slow disks and 25% of the CPU.
- Stepping aside can be worse than staying. A node with 25% of its CPU nearly keeps up, and its peers can't take all its work. Moving only
  some of its slots would be better, but the balancer sees a starved node as idle.
- One slow commit is enough for a verdict, though the leader can't tell its own fault from a stall of the network. A node that rests for no
  reason then blocks the verdict on one that is really slow. It should come back at once if a peer has the worse symptoms.

A comparison with and without standby streams, on two clusters each, was inconclusive: the VMs differed more than the variants.

## Runs of the fault test

The fault test plays a hiccup, and 10 s later a fault on another node, at 400,000 flows a second with TLS. Each hiccup was followed once by
each of a hung disk, a cut link, delay, 5% of the CPU and death, at e46310f, with two other runs on the machine. The limit is 2 s for a new edge at p99.

| | New edge, p99 | At worst |
|---|---|---|
| After a 2 s disk stall | 0.75 to 1.25 s | 1.6 s |
| After a 3 s cut-off | 0.91 to 1.13 s | 1.4 s |
| After a 1.2 s stall of all links | 1.19 to 1.55 s | 2.2 s |
| 700 ms of delay alone, for 2 minutes | 1.24 s | 1.4 s |
| The same in 53 trials of 14 s, at 21853f6 | 0.85 to **2.00 s** | 2.1 s |

Three 4-core VMs ran the full load for 30 minutes without a fault or TLS, at e46310f. No lead moved, and acknowledgements took 93 ms at p99. There were 47 refusals.

The fault test's `memory` and `senders` runs pass on 12 quiet cores, at 365358c1. Settling caught up in 15 s against a limit of 30, and the slowest
acknowledgement took 0.14 s against 1 s. **Both have failed** on 32 cores with a load of 100.

## Runs on separate machines

These figures are from release 0.3.0's rule for slow nodes, and have not been measured again on separate machines.
They are single runs on 4-core VMs with TLS, whose tunnel left a node about 2.3 cores. All final windows were exact. Each fault was made
from outside for 2 minutes, on a node that led a log and a shard. *Flapping* is 10 s on and 10 s off. The limits are 2 s at p99 and 5 s at worst
for a new edge, and 10 s at p99 for a correction.

Three nodes ran `leasemap bench --to NODES --rate 5000000 --warmup 45s --duration 175s` at 3877939, with a new cluster for each fault. 33 nodes
ran `--rate 30000000 --warmup 60s --lap 130s` at a16fcc0, with a fault in each lap. Each cell gives seconds: a new edge at p99, the same at worst, and a correction at p99.

| Fault | 3 nodes | Flapping | 33 nodes | Flapping |
|---|---|---|---|---|
| Disk at 10 MiB/s | **5.6, 8.1, 32** | **56, 75, 75** | 1.4, 2.4, 1.4 | **3.9, 65**, 2.9 |
| Disk at 10 IOPS | **4.0, 6.3, 21** | Not run | 0.9, 2.4, 2.0 | 0.9, 1.7, 1.8 |
| Hung disk | **98, 112, 85** | **71, 95, 85** | 0.9, 1.9, 2.4 | **56, 129, 28** |
| 5% of the CPU | **14, 19, 23** | **17, 21, 50** | 1.1, **6.5**, 3.2 | **78, 130, 36**, at the control leader |
| 25% of the CPU | **46, 68, 75** | **87, 115, 95** | 0.8, 0.9, 1.8 | 0.8, 1.6, 1.4 |
| 700 ms of delay | **87, 129, 82** | **2.9, 6.2, 13** | 1.0, 2.9, 1.5 | **5.9, 25**, 6.3 |
| 5% loss | 1.1, 1.5, 1.9 | Not run | 0.9, 1.6, 1.8 | **17, 62**, 1.4 |
| A link cut | 1.2, 1.5, 2.5 | Not run | 0.8, 1.2, 0.9 | **28, 83**, 2.0 |
| A link cut one way | **130, 132, 120** | 1.0, 1.3, 1.3 | 0.8, 0.9, 1.8 | **45, 124**, 8.4 |
| The control leader's disk at 10 MiB/s, in a redeploy | **9.7, 28, 45** | | **16, 102**, 7.3 | |

- **Three nodes miss the limits** whenever one gives up its work, since two of these VMs carry only about 5M flows a second. At 3M, the slow
  disk gave 1.0, 3.0 and 3.0 s, and 5% of the CPU 1.6, 4.4 and 3.1 s.
- In that release a node that had just been slow could not stand in for another. One had been, before the one-way cut.
- **The 33-node flapping runs prove little.** The machine that timed them was saturated, and their first laps, like the control leader's, began
  while 120,000 probes were still connecting.

A node that restarted while another had been gone for 20 s was a current member again in 0.7 s, at both sizes. On three nodes that was a whole
outage, and new edges then waited up to 131 s behind the reconnections and the backlog.

Three such nodes also ran `--rate 4000000` with `--surge` for 20 to 30 s, or `--cut-off` for 60 s, at 44fac21:

| | Offered | Taken | New edges from 5 s afterwards: p99, worst. The limit is 5 s |
|---|---|---|---|
| One set of VMs | 12M, then 20M | 9.1M, then 9.8M | 4.9 and **5.5 s**, then 2.6 and 3.1 s |
| Another | 12M, then 40M | 9.5M, then 9.9M | 4.4 and **7.1 s**, then 2.3 and 2.8 s |
| All probes cut off | | | **5.9 and 41 s** |
