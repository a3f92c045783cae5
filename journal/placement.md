# Placing and moving copies

## Placement is a pure function, run after every change of the roster

Every node computes the same placement inside the roster's state machine, so no planner
has to be elected or to remember anything. A group's leader works towards its placement
one Raft change at a time and reports back; each report lets the next move start. At most
two copies are on their way to one node.

Copies are placed greedily: fewest in the same zone, then fewest of that kind, then fewest
in all. Leaders are spread with a search for chains of handovers, because a greedy choice
can leave one node with two flow logs and another with none. Load is counted in groups,
not bytes. What that leaves uneven is made up for by [moving slots](balancing.md).

## Kept entries travel as ordinary replication

A flow log's snapshot needs about 3 GB of entries beside it. Streaming them as part of the
snapshot would need its own flow control and staging, and a second catch-up afterwards.
Instead Raft is told that the snapshot stands just before the first kept entry. The
follower is then an ordinary lagging one, and restores the machine when its log arrives at
the snapshot.

Measured with three nodes in one process on loopback, each log taking 100 entries of
220 KB a second and keeping 1,000 (one run, on a busy 32-core machine):

| | |
|---|---|
| Longest gap in acknowledgements when a leader is killed | 788 ms |
| From an empty disk to three current copies of everything, under load | 5.6 s |
| Longest gap meanwhile, and while the lead went back | 23 ms, with no write refused |
| CPU for all three nodes (`BenchmarkFlowLogs`) | 0.45 cores, 6.7 ns per byte submitted |

About 40% of that CPU is system calls. Raft copies each proposed payload and reads old
entries synchronously, so it is given empty entries to append and same-length stand-ins
for those on disk.

A quiet group that kept a few entries pinned all that the others wrote after them: 3.7 MB
of 3.7 MB in a simulated run. Such entries are now written again at the head of the log.

## Idle cost at 64 nodes

64 real processes on one shared 32-core machine, in percent of a core over 10 s. Other
work was running, so differences under a point are noise.

| | Median | Shard leaders | Control's leader |
|---|---|---|---|
| First version | 4.9 | about 10 | 14.8 |
| Small proposals wait for the next heartbeat; fewer clock samples | 6.1 | 7 to 8 | 11.3 |
| Connections pulse together, once a second | 3.0 | 4.2 to 4.8 | 8.5 |
| The same with `GOMAXPROCS=2` | 2.5 | 3.4 to 3.9 | 5.1 |
| Learners fed every 400 ms; grown from 3 nodes; default `GOMAXPROCS` | 2.8 | 5.0 to 5.8 | 9.3 |

The guess was that Raft's messages were the cost. Profiles showed system calls and thread
wake-ups, and the largest saving came from the connections' keep-alive timers. Feeding
learners less often made no difference that this measurement could see. The nodes that
everyone talks to still miss the goal of 5%: their frames grow in line with the cluster.

## Fine points of zones and drains

A group's copies go to as many different `--zone`s as there are. With three zones or more, the cluster survives the
loss of one. With two, it survives only the loss of a node. Give each zone about as many nodes as the others, since
with three zones each holds a copy of everything. Control and the roster have five voters from five nodes on, unless one zone would then hold three. To change a node's zone, restart it with the new one.
Until its copies have moved so that any one of three zones can be lost, the cluster is not healthy, and status says `the loss of zone ZONE would stop` some groups.

A drain or removal is refused if fewer than three active nodes would be left. A silent node can be drained all the same: it keeps its copies, and windows get no `node_out_of_reach` for it until it has been back.
