# Followers replace a slow leader

This replaces the verdict of [the first design](slow-nodes.md). Its detours stay.

## Problem

In 0.3.0 a node judged itself against its peers' reports, gave up everything, and rested for 1 to 16 minutes. A resting node was
neither a sound peer nor a relay. So on three nodes a hiccup turned off the defences against the next fault. Reports also lived
longer than a verdict took, so a stall of all links made all three nodes step aside.

`TestEachPairOfFaultsKeepsNewEdgesPrompt` plays a hiccup, and 10 s later a 20 s fault on another node, in the simulation. These are
seconds for a new edge at p99, in the worst seed: of 12 for 0.3.0 (bae1c2c), and of 72 for this design.

| Second fault | After a disk stall | After a cut-off | After a stall of all links |
|---|---|---|---|
| Hung disk | 20, 1.0 | 20, 1.2 | 20, 1.55 |
| Cut link | 52, 0.9 | 50, 1.15 | 51, 1.55 |
| 700 ms of delay | 3.6, 1.35 | 3.6, 1.25 | 13, 1.55 |
| 5% of the CPU | 1.25, 0.9 | 1.15, 1.15 | 2.5, 1.55 |
| Death | 1.4, 1.1 | 1.3, 1.2 | 13, 1.55 |

## Who decides

| Option | Result |
|---|---|
| The leader resigns when it is much worse than a voter that it has heard since its symptom began | Rejected on paper. *Heard* since is not *sent* since: when all links slow down, good news from before keeps arriving, and every leader resigns. Waiting for an echo cures that, but then 700 ms of delay is found after 0.7 s and the resignation takes 0.7 s more. That second leg is why 0.3.0 missed the `delay` trial |
| A follower stands whenever its leader is slow, and Raft's pre-vote is the quorum | Rejected on paper. The leader's next append cancels the candidacy, so the candidate must ignore it. With the third node dead, that stops all commits |
| **Followers complain to each other, and a quorum of them treats the leader as dead** | A complaint's own round trip proves that the two are quick *now*. Nothing waits for the slow node |

The score is the longer of two waits: the peer's own, for its disk or a CPU, and the round trip to it. Both ride on each frame's header,
for 32 bytes. Commit time is gone: it measured the quorum.

The one piece of memory is how long a node's leads stay away: 20 times as long as it was slow, and a minute at most. With a flat
minute, one 0.8 s sync would leave two nodes with three's load for that long. Nothing else waits for it. A relapse within a minute does
cost the whole minute: without that, the independent check moved leads 16 times in two minutes, with a 1.2 s hang every 15 s.

## A node that is short of CPU

Its counts wait, while its writes and round trips may be fine. The balancer compares those waits by the same rule, and spares the node a
tenth of its share for each second that it is behind, up to seven eighths. CPU time could not tell: a starved node looks idle.

## What each change gained by itself

The same test, as the worst p99 over 36 to 72 seeds.

| Change | With delay | After a stall of all links |
|---|---|---|
| Complaints alone | 3.35 | 2.15 |
| The heir keeps standing while the leader is overdue; a tie is broken at once; a call to a replaced, ailing leader fails at once | 3.25, and over 2 s in 2 seeds of 96 | **2.55, and over 2 s in 21 seeds of 48** |
| A voter honours a vote that passed its pre-vote, though it has just heard the leader again | 1.35 | 2.0 |
| A tie is broken after a tick, and not at once | 1.35 | 1.55 |

## Wrong guesses

- **Standing on every tick can only help.** It made things worse. When links heal, the pre-vote and the old leader's heartbeat
  arrive together. The voter grants the first, hears the second, and then ignores the real vote. The candidate's term still deposes
  the leader, and the group waits out a random timeout. The same race was behind the slowest seeds with delay.
- **A voter with a longer log should stand at once.** That voter is usually the old leader, and it deposed the new one a millisecond after its election.
- **A node's last write shows how quick its disk is.** An append that only waits for earlier ones can end in 35 ms on a disk that takes 600.
  Equal disks then looked unequal, and there were 13 elections in a minute. A node now compares with the longest of its last second.
- **Real links heal as the simulated ones do.** On real processes a stall of all links for 1.2 s cost 1.9 to 2.4 s at p99, in five trials.
  TCP doubles its pause after each loss, and sent nothing for a further second. `TCP_THIN_LINEAR_TIMEOUTS` applies only with under four packets
  in flight, and `TCP_RTO_MAX_MS` goes no lower than a second, so neither was tried. A dialer whose connection is backing off now tries a new one every 0.1 s. Twelve
  trials then gave 1.3 to 1.9 s. A first version stopped trying once a pulse came, and missed in two trials of eight: each direction backs off alone.
- **Any relayed echo shows a working relay.** A delayed node's frames come in bursts, each gap starts a race, and an echo from an earlier race won it.
  Status then blamed a link, and a sound node. Probes now carry their tick.
- **A lack of CPU shows in writes and round trips, and needs no measure of its own.** One schedule in 10,000 (219834) had a node whose loop was 0.4 s behind.
  Each wait stayed under the limit, but a commit takes several turns on that loop, and answers were 6 s stale. A node now reports four times its timers' lateness.
- **Late ticks show a lack of CPU.** A quota's period is 100 ms, and so is a tick's, so they fall into step. A second timer measures it.
- **Each follower can wait for the symptom to last.** A delayed node's frames come in bursts, and one follower took 0.5 s longer than the other.
  The `delay` trial missed once in nine (2.34 s). One follower that is sure is now enough, if the other sees the symptom at all.
- **An append is a sign of life.** After a stall, appends from a leader that had long stepped down came in and put the election off by 0.8 s.
  One pair in fifteen missed (2.50 s). That leader now says that it has stepped down.
- **Once a leader is elected, the wait is over.** It counted at once, just before the batches that had waited came in, and then not for 0.5 s. One pair in
  fifteen missed (2.01 s). For its first half second, a leader now counts on every tick.
- **A symptom has lasted once a later frame shows it too.** A delayed node's second burst may come 0.7 s after its first, and meanwhile it was even handed
  a lead. One `delay` trial in 53 missed (2.14 s). A symptom now lasts until a frame takes it back, and a node that shows one gets no lead.
- **A sender leaves a node that sheds its streams.** An idle one dialled it again, which may be why the Go client's flows once took 5.08 s. It now turns to another.

## Fine points of slow nodes

| Fault | What happens | When it ends |
|---|---|---|
| A node's writes, round trips, reads of its log or waits for a CPU take over half a second, and four times as long as its peers' | The others take its leads within a second. It closes its probes' streams and reads from other copies, and its responses have the header `Leasemap-Slow` | Its leads return when it has been well for 20 times as long as it was slow, or for a minute, which a relapse always costs. It stands in for any other node meanwhile |
| A node falls 10 s behind with the control log while most are under 3 s behind, as when its link is too slow for its copies | It hands over its flow logs and shards. From 25 s behind it fails `/readyz` | When it has caught up. Its leads wait as a slow node's do |
| A node is short of CPU, so that its counts wait that much longer than another's | Up to seven eighths of its probes move to other nodes | They return over about two minutes |
| The link between two nodes fails, in one direction or both | Their traffic goes through a third node | After the link has worked for 30 s |
| A link drops only large packets, as with a wrong MTU | On Linux it counts as failed, once such a packet is sent. A node with no other link is `not answering` | When large packets pass again |

Nothing moves when all nodes are equally slow or overloaded. A slow node also keeps its leads while a quorum can't do without it, as
on three nodes with another down. On three nodes, the other two must be able to carry the whole load.
