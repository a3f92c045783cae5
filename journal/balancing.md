# Moving slots by load

## Problem

On 33 machines at 50M flows a second, destroying one delayed new edges by 19 s at p99. Its log went whole to one other
node. Slots moved only when a log was added, and only to even out their number.

## Where the plan is made

Planning used to happen as a tick was applied, from reports that were entries of the control log. Loads by slot would have
made each report larger, and every report already went to every node: the leader's work grew with the square of the cluster.

Reports now stay in the leader's memory. A tick carries their sum and, if need be, a plan. It has about 1 KB with 3 logs or 1,000
(`BenchmarkTick`), and the idle leader of 64 nodes fell from 6.2% of a core to 3.9%. The price is that a new leader logs no sum until every
log has reported to it, and that the old planner stays, to replay old entries.

| Option | Judgement |
|---|---|
| Several logs a node, so that a failure scatters them | Not built. Fewer flows a step means more rows for the shards, all the time |
| One move at a time, as before | Not kept. Spreading 31 slots over 31 logs would take two minutes |
| One fence and many takers in a plan | Kept. One plan spreads a dead node's flows |

## What a node's load is

Each row is one run on the same 33 VMs at 50M flows a second. The first two have the same seed, and lose the same node after two minutes. The third loses it after
six, and spends less of its time in a redeploy, so its cores are not comparable. In the first two minutes, the three used 33.2, 34.5 and 33.5.

| A node is weighed by | Commit | Plans | Cores in all | Busiest node, cores | Refusals | Worst new edge |
|---|---|---|---|---|---|---|
| The flows that it leads | fda81c2 | 1 in 4 minutes | 30.6 | 1.36 | 18,164 | 2.0 s |
| Its CPU time | d61057a | 37 in 4 minutes | 32.7 | 1.19 | 923 | 2.2 s |
| Its CPU time, within 30% of an even share of the flows | 67eb4c2 | 21 in 7.5 minutes | 29.4 | 1.06 | 696 | 1.8 s |

Flows alone leave out shards, questions and slow processors. Before the failure, nodes used from 0.61 to 1.27 cores, and a cluster
refuses when its busiest node does. CPU time alone narrowed that to 0.91 to 1.21, but it gave a quick node 3.2M flows a second and
12,000 connections. It also moved slots every 4 s, and cost 7% more CPU, probably in the forwarding that follows. The bound keeps the first gain
without most of that.

## Wrong guesses

- **That moves would be enough.** The first run with them never reached 50M: every log refused from the start. A log had one step on its
  way to each shard, so one busy shard that took half a second to answer could never catch up. Refused batches were then forwarded and
  retried, which kept it slow. A log now sends all the steps that a shard lacks at once (fda81c2).
- **That an overloaded log could always give.** A giver must have closed as far as its takers, but a log that refuses pauses its closing.
  A giver now closes in spite of the pause, up to what every other log has closed and its own sources allow.

## Left

- If a new source holds a giver back in the moment between plan and fence, no slot moves until that source goes on.
- Nodes are taken to have the same number of cores.
- Copies and leaders are placed by how many groups a node has and leads. Only slots follow measured load, and they make up for the rest.

## Fine points of moving probes

It takes its share of copies and probes by itself. The cluster keeps six hop shards for every 18 nodes, or part of 18. Added shards take
their share of the windows from about 3 minutes later, and are never removed.

Probes also move when one node carries 10% more than the mean, or 20% less: after a failure, or because some probes are
busy. A node that needs more CPU than the others, for its shards or because it is slow, is given up to about 30% fewer flows.
Moving starts within a second or two at a high load, and after about 30 s at a low one. An eighth of the probes move at a time, 3 s apart.
Their acknowledgements wait about half a second, and windows close a few seconds later. Nodes are taken to be alike, so give them the same size.
