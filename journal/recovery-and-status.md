# A zone's return, and what status says of a large fault

## Planning on every roster entry

With 102 nodes as processes on 12 cores, a zone's return delayed new edges by 30 and 35 s. Every roster entry made every node
plan all placement again, and that took 29% of the CPU. Starved nodes then reported each other as slow, which made more entries.

One plan cost the square of the nodes, twice over. Each copy searched all members for a better home, and each member with two
leads searched the whole graph for a chain of handovers.

**Not chosen: plan only when members or copies change.** A plan is one step and not a fixed point, so skipping it changes what
an entry does. That needs a new version of the rules, with the old ones kept for replay. It would also leave each report of a
finished move as costly as before. This was rejected by reasoning, and not built.

**Chosen: the same plans, in less time.** `TestGeneratedHistoriesArePlacedAsRelease041PlacedThem` holds 6,000 generated commands
to a digest that release 0.4.1's planner gave. Microseconds for one command in `BenchmarkZoneReturns`, three runs of each in turn, at a load average of about 150:

| Step | 102 nodes | 300 nodes |
|---|---|---|
| Before | 860, 1,024, 1,324 | 6,581, 7,692, 8,167 |
| Search only each zone's five least loaded members | 626, 699, 730 | 3,263, 3,783, 4,053 |
| Don't search again where a chain of handovers was not found | 297, 334, 504 | 1,071, 1,126, 1,207 |
| Count live voters only for groups that need repair | 270, 282, 286 | 733, 976, 1,143 |

I expected the first step to be nearly all of the gain, since `improve` was half of the profile. The handovers were as much again.

A run of 102 real nodes beside other work reached a load average of 400, and timed out before the zone returned. It shows nothing.

## Not changed

- **Every node reads every probe's description each round.** Sending only changed ones was planned. But a probe's progress is in the
  same list, changes every round, and vouches for its forwards. So the list would keep a row for each probe, and the index would
  still be built. 600,000 machines cost an idle node 0.17 core and 3.5 MB/s. By proportion, a region of 40,000 costs 0.01 core.
- **Catching up shares 128 MiB/s from each leader.** The cap is still fixed.

## Status

A warning said "At least 10 of 1,200 probes are behind" when 400 were, since it counted only the few that reports name.
Each flow log now counts them all, by zone, and control adds the counts. The list is empty in calm, so ticks don't grow.

A probe's zone is a fact that its announcement gives. The zone of the node that it sends to would be a guess, since probes send
to any node. A zone in the stream's greeting would be lost with the leaders in that zone, just when it is needed.

Once their copies were rebuilt, absent nodes were no problem, so a cluster with three of nine gone was healthy. A third gone is
now a problem until they return or are removed, since the capacity is gone and often a zone too.
