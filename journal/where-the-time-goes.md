# Where the time goes

## The question

Do 24 machines of four cores hold the fleet load, with TLS and real delays between the regions? If not, which limit comes first?

One machine can't say. It did not hold 25 million flows a second with three nodes, and the fleet needs 96 cores for its nodes and about 40 for its probes.

The judge, questions across regions and a leader's change were then reworked, which raised a second question. Do the same machines now hold that load, and **are its final windows exact after faults?** No earlier run had checked that.
[The third table](#the-third-table) and what follows it are the answer. [Later runs](where-the-fleet-breaks.md) have the tables of 0.6.1.

## The runs

The regions had 9, 6, 5 and 4 VMs of four AMD EPYC cores and 16 GiB, with no zones, and were 12 to 135 ms apart. Nineteen more VMs each played a cell of probes, and one of
eight cores played the last cell, the 60 schedulers and the readers. Every run began with empty disks:

```sh
leasemap bench --shape fleet --rate 25000000 --queries 1000 --duration 240s --warmup 110s --part I/20 --start TIME --region-to ...
```

That has 100,000 probes, 1.75 million containers, 1,500 lease events a second that are up to 90 s late, and 2% failed flows. Each machine's `/proc` was read once a second, and each node's metrics
every two. Stages come from 20 s of CPU profile on all nodes. **The VMs shared their hosts, and their traffic crossed a software tunnel, so a node's process got about 2.1 of its four cores.**
Processors differed by up to a factor of two. Each figure is from one run.

## The first table

This is f753c04f with **no questions** but the canaries', since [even 50 a second were too many](#what-was-changed). It took all 6.0 billion flows. Its final windows were not checked.

| | Taken | The hardware's limit | How the limit was counted |
|---|---|---|---|
| The job: 240 s of flows, until all are counted | 252 s | 240 s | The flows come by the clock |
| The nodes' CPU time for it, as all 96 cores | 114 s, or 1,860 ns a flow | 14 s, or 230 ns | A bare program that does the job in three processes on a quiet machine of this kind, with no TLS, judge or questions |
| Bytes into the nodes, a flow | 55 | 42 | 14 from the probe, and that to two more copies. Two copies would need 28 |
| Bytes to disk, a flow | 66 | 42 | Three copies of 14 |

| Phase, in seconds | Half of the nodes | 90% | The last | Why the last were last |
|---|---|---|---|---|
| Start: ready, from the first process | Under 8 | Under 8 | Under 8 | The starts themselves were spread over seconds. Adding 12 links between regions took until 11.7 |
| Loading leases: a region's own are in | About 12 | 33 | 33 | East has 40% of them, and waited for heartbeats |
| Joining regions: all copies are current, from the first lease | 34 | 75 | 76 | East again: above eight nodes, each entry of the control log waited for a heartbeat |
| Steady load: all is counted, from the load's end | 6 | 12 | 12 | West's nodes had a backlog. One had 27% of its time stolen, and three ran the judge |
| Finality: the last window, from the load's end | 38 | 39 | 39 | All wait for the last window to end, and then for the close delay of 30 s |

| From 110 s to 240 s, in seconds | Typical | Slowest 1% | Worst | Goal at p99 |
|---|---|---|---|---|
| Acknowledgement | 0.093 | **50** | 109 | 0.1 |
| New edge | 2.2 | **15** | 36 | 2 |
| Correction | 3.8 | **27** | 38 | 3 |

| A machine's time, as a mean of the 24 | Share | |
|---|---|---|
| Computing | 35% | The node in user mode |
| Sending and writing, in the node | 12% | Its system calls |
| Sending, outside the node | 25% | The tunnel 12%, and the kernel's network |
| Waiting for the disk | 1% | The disk was in use for 12% of the time |
| Waiting for the host | 9% | Stolen time, which was 43% on one VM |
| Idle | 18% | Yet some thread was waiting for a core 44% of the time, since work comes on the beat |

| Cores, of 42.7 | Garbage | Judge | Count | Correct | Receive | Mesh | Shards | Labels | Replicate and log | Index | Questions and shard reads | Leases | Rest |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| | 6.8 | 5.6 | 4.7 | 4.6 | 3.2 | 3.0 | 2.9 | 2.7 | 3.4 | 1.2 | 1.7 | 1.1 | 1.8 |

So the machines were busy, and the tail was on the twelve that ran the judge. Each gave it and its garbage about a core, and 6 to 8 GiB, which became 12 when the load ended.

## What was changed

With 1,000 questions a second, no answer was right after 10 s, though only 1.3 million flows a second were sent. With 50 a second and those flows, 12% to 62% were.
**Ghosts are the hard case.** At 750 restarts a second and 45 s of mean lateness, some 34,000 addresses have the wrong owner at any time. A region's window then has over a million rows, and proxies seem to relay everywhere.

A run takes six minutes, so changes went in by groups. Each gain below is that of its own stage or phase, between two runs whose other changes touched other stages.

| Cause | Change | Gain |
|---|---|---|
| A ghost relay into another region's gateway made each question read all edges through that gateway, in all regions | A relay counts only if a route or a proxy could have been followed along it, and its narrower end is read (bd9ca738) | Merging was 17% of all CPU at 1,000 questions a second, and left the profile |
| The heap grew by 400 MB between collections, though the judge's had gigabytes of pointers | It grows with the bytes to scan, up to a sixth of the limit (bd9ca738) | With the next row, garbage fell from 6.8 cores to 2.1. With the open windows below, a node without the judge grew from about 2.3 to 3.8 GiB |
| Three nodes a region judged the same windows, each with a core | Above 500,000 rows only the leader does (14ffae7e). Its build also sorts less | The judge fell from 5.6 cores to 2.3. A new leader starts cold |
| Above eight nodes, every entry of the control log waited for a heartbeat, and a copy sends one at a time | Only small entries wait (3676c617) | East's copies took 30 s in place of 76 |
| Open windows had 400 MB on any node, so each read decoded spilled ones | Up to four times that, by the node's memory (3676c617) | Reading them had been 2.3 cores |
| A client asked every node in turn while answers were slow or refused, and so did each region. Each cancelled request cost a handshake | At most two busy nodes are asked (881133fa) | At 1,000 questions a second, handshakes fell from 6.5 cores to 2.9 |
| The judge's view was always over 3 s old, so each question waited for it, was stale, and was then asked again | No wait for very large windows, and no second opinion just after two late answers (c6ad7d5d, db6bf087) | With the kept stops of all middleboxes (ee83a6ee), 3% of answers right became 71% to 95% |
| A new worker read all 1.75 million leases, for over 3 s, while it held a step. The steps behind it waited, which started more workers | A worker takes no step until it has read them, and none starts meanwhile (c6ad7d5d) | Those reads had been 0.6 of a core on a node that took over a log |

**Wrong guesses.** Followers first helped a leader whose view was 30 s old. At this size it always is at times, so all three judged again, and none was quicker. Two cells of probes on each VM of four cores
saturated the generators, and two runs lacked them altogether, because they had started before the regions. One run was lost to a panic in the new reading of stops (12d87ca1).

## The second table

This is 95e5aa53, with **100 questions a second**. It took all 6.0 billion flows, and **all 25 final windows were exact**.

| | Taken | The hardware's limit |
|---|---|---|
| The job: 240 s of flows, until all are counted | 249 s | 240 s |
| The nodes' CPU time for it, as all 96 cores | 108 s, or 1,730 ns a flow. Without the questions, about 1,450 | 14 s, or 230 ns |
| Bytes a flow: into the nodes; to disk | 56; 66 | 42; 42 |
| Bytes a flow between regions | 0.22, of which questions are 0.20 | |

| Phase, in seconds | Half of the nodes | 90% | The last | Why the last were last |
|---|---|---|---|---|
| Start: ready | Under 9 | Under 9 | Under 10 | As before |
| Loading leases | Not told apart | 22 | 22 | East has the most, and its schedulers list in turn |
| Joining regions, from the first lease | 30 | 30 | 30 | A copy follows the listing |
| Steady load: all is counted | 3 | 9 | 9 | West, by the nodes' counters. East's answers trailed the most |
| Finality | 34 | 35 | 35 | The close delay |

| From 110 s to 240 s, in seconds | Typical | Slowest 1% | Worst |
|---|---|---|---|
| Acknowledgement | 0.074 | **8.6** | 39 |
| New edge | 1.5 | **8.6** | 43 |
| Correction | 2.8 | **19** | 57 |
| Question | 0.56 | **7.7** | 10 |

**70.6% of answers were right,** against a goal of 99.9%: 25% were slow, 4% lacked a new caller, and none confirmed a false one. 1.3% of true callers were unconfirmed.

A machine computed for 35% of its time, made system calls for 11%, and sent outside the node for 26%. It waited for the disk for 1% and for the host for 8%, and idled for 19%.

| Cores, of 42.1 | Questions and shard reads | Correct | Count | Replicate and log | Receive | Mesh | Labels | Judge | Garbage | Shards | Index | Leases | Rest |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| | 8.7 | 5.7 | 4.5 | 3.4 | 3.2 | 3.1 | 3.0 | 2.3 | 2.1 | 2.1 | 1.3 | 1.2 | 1.5 |

The tail is east's. In the other three regions no answer trailed its flows by over 3.4 s. In east the judge's node stalled, lost the lead of its flow log, and had it back 3 s later, but without its address index.
It then read 91 MB a second to correct, and east's answers trailed by up to 37 s.

## Faults

25 million flows a second leave no core for a fault, so these had 15 million, and 100 questions a second. One run of 460 s played them in turn, before and after the last two rows of the changes and the kept stops. **Both runs fail the limit of 5 s.**
Their final windows were not checked: a node ran out of memory during the first check, which asked for whole fleets' windows and timed out, and the second had no time. Each cell has a new edge's p99 and worst in the worst lap of 20 s. It includes the question that shows the edge.

| Fault | 3676c617 | 0286e5e9 |
|---|---|---|
| None | 7.5 s, 9.6 s | 2.4 s, 4.4 s |
| The control leader of each region is killed | 42 s, 61 s | **7.9 s, 13 s** |
| They return after 55 s | 56 s, 66 s | 3.5 s, 4.1 s |
| Flapping by 10 s: east's control leader has 5% of its CPU, a disk in central 10 IOPS, a node in west 700 ms of delay, and a link in europe is cut one way | 107 s, 126 s † | **19 s, 36 s** |
| One node of each region has 25% of its CPU for 50 s | 85 s, 88 s | **47 s, 60 s** |
| Answers right, in all | 14% | 52% |

† The script slowed two of east's nodes in this run, since the lead moved as it looked for the leader.

After the kills, each region's answers were fresh again within 15 s, and its corrections within 20 s to over 35. Flapping costs most where a lead moves each time, and with it the index.
With a quarter of its CPU, east's node left that region's answers up to 38 s behind until the load ended, 30 s after the fault.

**A drain and a power loss** had the same rate, at 0286e5e9, with `--incident drain --incident-at 30s --incident-until 110s --duration 150s`. At 70 s all nine nodes of east lost power, and with it their unsynced writes. They were started at 110 s.
Every batch was acknowledged in the end. **The check of the final windows was stopped after four minutes with no verdict, so nothing here shows that none was lost.**

| Catching up, in seconds | Half of the nodes | 90% | The last | Why |
|---|---|---|---|---|
| East is ready, from its start | 34 | 44 | 44 | They were catching up with their logs, the control log last |
| Its answers are fresh | 44 | 46 | 46 | They wait for the last node's log |
| All regions' corrections have caught up, from then too | 70 | 99 | 99 | The drain's 15,000 lease events a second, in central and west, which had taken east's flows. The load had ended at 40 |
| The load's last window is final | 101 | 126 | 126 | It waits for those |

57% of the incident's answers were right: 85% to 91% for the first 30 s in which east was dark, and under 4% from its return to the end. None confirmed a false caller or hid the lost region. New edges took 2.5 s at p99 in those 30 s, and 41 s after the return.

## Beyond it

Each ran for about a minute from a cold start, at 0286e5e9, and was then stopped.

| Load | Flows taken a second, from 10 s on | Answers |
|---|---|---|
| **The whole job: 25M, and 1,000 questions a second** | 25.5M with the first seconds' backlog, against 23.0M just after the first row of changes | None was right from 20 s on, and about three in four failed. They trailed the flows by up to 22 s |
| 40M in batches of 400, and 100 questions | 36.8M. West and europe kept up, central nearly, and east took 12.8M of its 16M | 2% to 8% right from 20 s on |

Four limits came first then. [The judge](judging-large-windows.md) took 4 to 6 s for a window, and up to 12 GiB. [A question](across-regions.md) took 70 ms. [A new leader](taking-the-lead.md) had no index, and no table of addresses.

## The third table

This is 2c3a77fb, after work on those four, with the second table's load on new VMs of the same kind. It took all 6.0 billion flows, and **all 25 final windows were exact**.

| | Taken | Second table | The hardware's limit |
|---|---|---|---|
| The job: 240 s of flows, until all are counted | 243 s | 249 s | 240 s |
| The nodes' CPU time for it, as all 96 cores | 89 s, or 1,430 ns a flow | 108 s | 14 s, or 230 ns |
| Bytes a flow: into the nodes; to disk | 57; 67 | 56; 66 | 42; 42 |
| Bytes a flow between regions, by the nodes' counters | 0.16: questions 0.135, heartbeats 0.019, leases 0.006 | 0.22 | |

| Phase, in seconds | Half of the nodes | 90% | The last | Why the last were last |
|---|---|---|---|---|
| Start: ready | Under 8 | Under 8 | Under 8 | Adding the 12 links took until 12.5 |
| Loading leases | Not told apart | 18 | 18 | East has the most |
| Joining regions, from the first lease | 25 | 29 | 29 | Europe has the most to copy, from farthest away |
| Steady load: all is counted | 2 | 3 | 3 | There is no tail, to the readings' 2 s |
| Finality | 32 | 33 | 33 | The close delay. These are from [the longer run](#more-questions-and-for-longer), since this one's last leases were held back † |

| From 110 s to 240 s, in seconds | Typical | Slowest 1% | Worst | Slowest 1% in the second table |
|---|---|---|---|---|
| Acknowledgement | 0.048 | **0.31** | 5.9 | 8.6 |
| New edge | 0.81 | **3.5** | 5.6 | 8.6 |
| Correction | 1.2 | **15** | 19 † | 19 |
| Question | 0.23 | **2.0** | 7.5 | 7.7 |

† The report says 130 s, for 9 of the last canaries. Some schedulers' last ticks came before those leases were due and others' after, and the benchmark awaited them before it sent the rest. All now tick at the very end (4bcabcdd7), and no later run has shown it.

**94.6% of answers were right,** against 70.6% before and a goal of 99.9%: 4.5% were slow, 0.9% lacked a new caller, and none confirmed a false one.

A machine computed for 28% of its time, made system calls for 9%, and sent outside the node for 20%. It waited for the disk for 1% and for the host for 9%, and idled for 33%.

| Cores, of 34.3 | Judge | Questions and shard reads | Correct | Replicate and log | Count | Labels | Leases | Receive | Mesh | Shards | Garbage | Index and template | Rest |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| | 5.1 | 4.6 | 3.6 | 2.9 | 2.7 | 2.6 | 2.4 | 2.4 | 2.3 | 1.8 | 1.7 | 1.2 | 1.0 |

**The tail is one machine's.** Until 210 s, 97% to 100% of answers were right in each 10 s, and each lap's new edges took 1.2 to 1.6 s at p99. Then the host took 61% of the time of east's control leader for 12 s, and its peers took its leads.
New edges took 5.0 s in that lap, and corrections 17 s.

The judge's view was 2.6 to 3.6 s old at the median, by region, and 16 s at worst. It takes more CPU than before, 1.0 to 1.3 cores in each region, because it now keeps up. Its nodes peaked at 5.8 to 6.3 GiB, and the others at 2.8 to 6.1.
By the hosts' own count, at 195 s the four judges' machines used 92% to 96% of their CPU and 45% to 49% of their memory, with the page cache. No other used over 85% and 44%.

## Faults, with their final windows

These had 15 million flows a second and 100 questions, as before. **Every window of every run was exact, and no answer confirmed a false caller.**

One run of 460 s at 4de055cf played the same faults as [before](#faults): 47 windows, and 6.9 billion flows. Each cell is from the worst lap of 20 s.

| Fault | New edge: p99, worst | Before | Correction: p99, worst | Answers right, in the worst 10 s |
|---|---|---|---|---|
| None | 1.4 s, 1.4 s | 2.4 s, 4.4 s | 3.4 s, 3.7 s | 98% |
| The control leader of each region is killed | **3.5 s**, 4.2 s | 7.9 s, 13 s | **10.3 s**, 14 s | 82% |
| They return after 55 s | **2.3 s**, 2.6 s | 3.5 s, 4.1 s | 6.3 s, 7.9 s | 94% |
| Flapping by 10 s, as before | **4.3 s**, 4.3 s | 19 s, 36 s | 9.7 s, 12 s | 76% |
| One node of each region has 25% of its CPU | **3.4 s**, 3.5 s | 47 s, 60 s | **15 s**, 22 s | 74% |

So no new edge took over the limit of 5 s, though those laps miss 2 s at p99. In all, 92.2% of answers were right, against 52%. None of these faults fell on a judge's node.

**The drain with a power loss** was as before, at 3c97c0d3: east's nine nodes lost their unsynced writes at 70 s, and were started at 110 s. All 16 windows were exact, with 2.25 billion flows.

| Catching up, in seconds from that start | Half of the nodes | 90% | The last | Before | Why the last were last |
|---|---|---|---|---|---|
| East is ready | 20 | 21 | 21 | 44 | Each replays its logs, with three quarters of its cores busy |
| Its answers are fresh | 24 | 25 | 25 | 46 | |
| All regions' corrections have caught up | 59 | 71 | 72 | 99 | Central's were up to 97 s behind. The host took half of one node's time there, so another led two logs |
| The load's last window is final | 75 | 81 | 82 | 126 | It waits for those |

83% of the incident's answers were right, against 57%: 92% to 96% while east was dark, and 9% in the worst 10 s of its return, when it was owed and not yet ready. None hid the lost region.
New edges took under 3 s while it was dark, and **19 s** at worst after its start.

**The loss of a region.** At 3c97c0d3, east was cut off from the other three from 29 s to 229 s of 270, while its own probes and schedulers went on. That is long enough for each side to pass the other's leases over, and to park
millions of flows. No batch was refused, and all 28 windows were exact, with 4.05 billion flows.

The benchmark can't be told of this cut, so its score and its waits for canaries mean nothing here. Readers on the probes' machines asked 90 of the 100 questions a second, and noted only times and labels.
From 2 s into the cut every answer was `partial`, and over 99% came within 1 s.

| Catching up, in seconds from the healing | Half of the nodes | 90% | The last | Why the last were last |
|---|---|---|---|---|
| No flow is parked | 12 | 14 | 14 | They wait for the copies of the leases |
| Corrections have caught up | 40 | 45 | 46 | Central again. They were up to 62 s behind, and the load ended at 41 |
| The cut's last window is final | 50 | 50 | 51 | It waits for those |

From 7 s to 21 s after the healing **only an eighth of answers came within 1 s**, and many were `partial` again. The nodes' own CPU had doubled. Nearly all were stale until the load ended.

## More questions, and for longer

**The first try at 1,000 a second measured the benchmark.** At d3e6f683 almost no answer was right after 10 s, but the nodes idled for a third of their time, and the readers' one machine for a tenth. Its schedulers sent nothing
from 8 s on. By reading, they waited for the oracle's lock, under which a reader parses megabytes of possible callers. The run was stopped at 100 s, with no check. The earlier figures at that rate had the same readers.

So a run of 380 s at 8a1c0b34, with 25 million flows a second, left the benchmark 81 questions a second. Readers on the 19 probes' machines asked the rest, with the same popularity, and noted only times and labels. All 39 windows were exact, with 9.5 billion flows.

| Questions a second | Span | Typical, slowest 1% | Within 1 s | Failed | `stale` | `partial` | A machine idled |
|---|---|---|---|---|---|---|---|
| 100 | 110 to 180 s | 0.25 s, 1.0 s | 98.9% | 0 | **32%** | 0 | 35% |
| 100 | 180 to 260 s | 0.49 s, 1.6 s | 92% | 0 | **81%** | 0 | 33% |
| 300 | 260 to 300 s | 1.4 s, 6.8 s | **31%** | 0.2% | 99.8% | 25% | 21% |
| 500 | 300 to 340 s | 1.4 s, 8.5 s | **41%** | 1% | 99% | 58% | 17% |
| 1,000 | 340 to 380 s | 1.2 s, 9.5 s | **45%** | 8% | 92% | 63% | 16% |

**So these machines hold about 100 questions a second beside 25 million flows, and not 300.** At 1,000, questions, their handshakes and their shard reads took 12 cores of 46, and the hosts counted 99% to 100% on the five busiest machines.
Every flow was still taken. The judge's lead moved again and again in three regions, and some new edges did not show until the load had ended, up to 109 s later. Whether each answer that lacked them was labelled was not recorded.
Over half of the answers at 1,000 also warned of a probe's clock, though none had been set. The benchmark's probes number a batch before they fill it, which is a known way to get that warning.

From 110 s to 260 s, 94.6% of the benchmark's answers were right, as in the third table, and 98.3% until 180 s. After that the host took a quarter to a half of the benchmark's own machine, so its later score says little.

**That score counts a stale answer as right.** In those 150 s, 58% were marked stale, though no node's counts trailed by over 3.3 s. The judges' views did: one region over 5 s is enough. The host took 28% of the machine of east's judge
from 200 s on, which left it no idle time. Its view was 31 s old before the questions rose, and 140 s at the end.

**Memory was not level.** From 140 s to 260 s the four judges' nodes grew from about 4.8 GiB to 6.1, and most others by about 0.7. The 5 minutes that questions read were still filling. The peak was 7.9 GiB, and by the hosts' count 66% with the page cache.
In the run with faults, the largest had 7.1 GiB at 260 s and 7.5 at 460 s. No run was longer, and no node died by itself.

## What stands in the way

| Limit | The measurement | What would lift it |
|---|---|---|
| **A question's tail** | At 100 a second a machine idles for a third of its time, yet some thread waits for a core for 34% of it, since work comes on the beat. A typical question takes 0.23 s, and one in 22 over a second | Spread the beat. Send a callee's megabytes of possible callers only when asked |
| **More questions** | 300 a second leave a third within 1 s, and the judge's machines with no idle time. Nodes then miss each other's deadlines, so answers are `partial` | Refuse at the asker before any region reads, and keep reads off the judge's node |
| **The judge shares its node** | Those four machines are at 92% to 96%, and each also leads a shard and a flow log. A third to four fifths of answers are stale. The judge's lead left its node for 2 to 4 s, 20 times in the run with faults and 5 in the calm one. The cause was not found | Place no other lead beside a large judge |
| **Corrections after a change of leader** | They take 10 to 15 s at p99, while the new leader scans what it has no index for | [Followers that index](taking-the-lead.md#not-done), at 76 to 152 ns a flow |
| **These machines** | The tunnel, the kernel's network and the host take 29% of each, and one host took 61% for a time | |

A flow takes six times the bare program's CPU. The flow path's own stages, without the judge, questions, labels, leases and garbage, take about 680 ns, or three times.
