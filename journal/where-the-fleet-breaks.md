# Where the fleet breaks

## The questions

The judge and the control log had changed much since [the third table](where-the-time-goes.md#the-third-table). One machine of 32 cores can't play the fleet load, which needs 96 for its nodes and about 40 for its probes. So:

1. Where does the time go now, on 24 machines of four cores?
2. What gives way first as the rate, leases, readers, failing paths and hot keys rise, one at a time? Does it recover, and are the final windows exact?
3. Why does the judge's lead leave its node for seconds?
4. After the work on speed: what is left in that table, and how many answers are right through a drain, a cut and a reboot, with a node down in each region?
5. Is memory level over an hour at the Kestrel load, on nodes of 4 GiB? The one machine has no room for that beside its other work.
6. That hour failed. Does it pass once [backlogs go first](bugs/held-finality-fills-memory.md) where memory is tight, and what slows the corrections of each later redeploy?

The machines and the command were [as before](where-the-time-goes.md#the-runs), with TLS and 100 scored questions a second. The benchmark was patched to fail chosen services, to enlarge the redeploy, and to heat a key in regions.
Further readers ran on the probes' machines, and noted only times and labels. Each figure is from one run, from empty disks. **The final windows of every run at the fleet load were exact, no answer of the scored readers confirmed a false caller or hid a lost region, and no node died by itself.**

## The table, before and after

Before is f2bf64fc and after is b67d0777, with the same seed on different VMs. The first set's hosts took more of its time, and four of its disks slowed from 204 s on. Until 200 s it had 87% of answers right.
Stages that nobody changed, as labels, differ by a tenth. [The judge](cost-of-the-judge.md), [the flow path](cache-sized-lanes.md), [memory](a-nodes-memory.md) and [questions](what-a-question-costs.md) have what each change gains by itself.

| | Before | After | The hardware's limit, [as counted before](where-the-time-goes.md#the-first-table) |
|---|---|---|---|
| The job: 240 s of flows, until all are counted | 254 s | 242 s | 240 s |
| The nodes' CPU time for it, as all 96 cores | 103 s, or 1,670 ns a flow | 77 s, or 1,230 ns | 14 s, or 230 ns |
| Bytes a flow: into the nodes; to disk; between regions | 55; 67; 0.16 | 56; 68; 0.15 | 42; 42 |
| Peak memory: judges' nodes; the others, in GiB | 5.7 to 6.6; 3.0 to 6.6 | 5.2 to 5.7; 2.8 to 4.3 | |

| Phase, in seconds: half of the nodes, 90%, the last | Before | After | Why the last were last |
|---|---|---|---|
| Start: ready | 8, 8, 8 | 7, 7, 7 | Founders wait 5 s for each other |
| Loading leases and joining regions: 98% is copied | 25, 35, 35 | 25, 29, 29 | A region's nodes finish together, and the slowest differed between the runs |
| Steady load: all is counted, from the load's end | 2, 4, 14 | 2, 2, 2 | Before, europe's probes had a backlog from its two slow disks |
| Finality, from then too | 40, 40, 40 | 42, 42, 42 | The last window's end, and the close delay of 30 s |

| From 110 s to 240 s, in seconds: typical, slowest 1%, worst | Before | After |
|---|---|---|
| Acknowledgement | 0.076, **13**, 43 | 0.044, **0.28**, 3.7 |
| New edge | 1.5, **13**, 31 | 0.68, 1.6, 3.3 |
| Correction | 2.6, **34**, 45 | 0.91, 2.8, 5.8 |
| Question | 0.51, **5.3**, 10 | 0.17, **0.86**, 3.5 |
| The judge's view: median by region; worst | 2.9 to 5.8; 17 | 2.1 to 2.6; 8.6 |
| Answers right | **68.1%** | **98.8%**: 0.6% slow, and 0.6% lacked a new caller |
| Scrapes that page with `leasemap_failing_up` at 1 | **None** of 208 | **77%** |

| A machine's time | Computing | System calls | Sending, outside the node | Waiting for the disk | Waiting for the host | Idle |
|---|---|---|---|---|---|---|
| Before | 35% | 10% | 21% | 1% | 10% | 23% |
| After | 24% | 8% | 20% | 1% | 7% | 40% |

| Cores, from 160 s to 180 s | All | Judge | Questions and shard reads | Correct | Count | Replicate and log | Receive | Mesh | Labels | Shards | Garbage | Leases | Index | Rest |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 40.3 | 6.2 | 5.3 | 4.4 | 4.2 | 3.9 | 3.0 | 2.8 | 2.4 | 2.3 | 1.8 | 1.3 | 1.0 | 1.7 |
| After | 28.0 | 4.0 | 3.9 | 1.9 | 1.9 | 3.0 | 2.2 | 2.5 | 2.6 | 1.7 | 0.9 | 1.1 | 0.8 | 1.6 |

The hosts' own count had the busiest machines at 96% to 99% of their CPU before, and at 86% to 92% after. After, the worst 20 s were those in which a node of central lost its leads. Its host took 30% of its time.

## The judge's lead, and its neighbours

[It left by election](bugs/judge-lead-leaves.md), since a busy node's timer came a second late. It did so 11 times in the first run's 130 s, and never in the second's. Under 2,000 pages it still did once.

**No lead was moved off the judge's node.** Before, those nodes took 2.2 to 2.5 cores and idled for 9% to 22%, against about 1.5 and 28% for one with only a log and a shard. After, they take 1.8 to 2.1 and idle for 19% to 34%, and the tail was another node's.
Each node leads one flow log, so another would have to lead two. In the runs below, a node that did was as busy as a judge's. That placement was not built or measured.

## One load at a time

These are f2bf64fc. The last three rows also had the fix of the judge's lead.

| Load | What gave way first | Then | Once the load fell |
|---|---|---|---|
| **Rate:** 20M, and 40M from 50 s to 170 s | Corrections, which in east fell behind by a second each second from the start. The nodes took 38M to 40M, and 52% to 81% of answers were right | East's judge was killed at 100 s, and east was cut off from 150 s to 180 s. They took 33M to 35M, and from 110 s on under 4% were right | **Not at 20M.** 90 s later 1% were right, and corrections and the judge were 3 minutes behind. Both caught up 40 to 55 s after the load ended |
| **Readers:** 1,000 questions a second for 40 s | Questions: 45% came in 1 s, 12% were refused, and 57% were `partial` | Central's corrections and judge fell 40 to 60 s behind | Not in the 40 s before the pages came |
| **Readers:** 2,000 pages for 40 s | Shard reads, which took 28 of 56 cores. Three blast radii in four timed out at 15 s | The judge's reads waited behind them, so it stood still in every region, and no scrape that pages came in 5 s. Central took half its flows | The pages' queued questions went on until the load ended. All had caught up 70 s after that |
| **Leases:** a redeploy of 450,000 containers, or 15,000 events a second | Corrections, with 11.5 cores. They fell 165 s behind | The judge, by up to 53 s. 51% of answers were right, and every flow was taken | Corrections stayed behind for the 30 s of load that followed the last late lease, and caught up within 20 s of its end |
| **Failing paths:** the gateway and a tenth of the services, from 50 s to 120 s | Nothing that the calm run did not show. But [nothing paged](bugs/first-page.md), since the cluster was new, so this did not load the judge | | |
| **Hot keys:** 40% of flows on one address or pair, for 70 s | Nothing. 95% of answers were right, and the nodes took 31.5 cores | | |

One more run with leases is left out: a slow deletion of old data delayed a node's start, so the regions were still copying leases when the flows began. Its corrections were 5 minutes behind in the end, and its windows were exact too.

Readers and failing paths were played again after the work on speed, with [the fix for a dead gateway](bugs/gateway-down-starves.md). The rate and the leases were not.

| Load | What gave way first | Then | Once the load fell |
|---|---|---|---|
| **Readers:** 1,000 questions a second for 40 s | Little. They took 11 cores, 97% came in 1 s, none was refused, and 9% were `partial`. 96% of the scored answers were right | | Within 10 s |
| **Readers:** 2,000 pages for 40 s | Questions, with 20 of 50 cores. 62% of those about callers came in 1 s and 22% were refused. Only 4% of blast radii and 22% of series were answered | The judge and corrections, by up to 17 s. Every scrape that pages was answered. A third of the scored answers were right | 98% were right 20 s later |
| **Failing paths:** the gateway and a tenth of the services, from 130 s to 190 s | The judge, which all but stood still in every region, and fell 104 to 131 s behind. **Of eight nodes that were scraped, the gateway paged in at most two scrapes of each 10 s until 230 s** | Questions, which sent nine times the bytes between regions. A quarter of answers were right, new edges took up to 100 s, and about a tenth of scrapes took over 5 s | **Not in the 30 s of load that followed.** The judges caught up 20 to 50 s after its end |

## Incidents, with a node down in each region

These are b67d0777 at the full 25M, where [earlier runs](where-the-time-goes.md#faults-with-their-final-windows) had 15M and all their nodes. One node of each region was killed at 10 s for good. The incident ran from 30 s to 110 s, and the load until 160 s.

| Incident | Answers right, from 30 s on | New edge: p99, worst | What gave way | All was caught up, from the load's end |
|---|---|---|---|---|
| Cut: east and central lose west and europe | **94.2%**: 4.7% slow, and 1.1% lacked a new caller | **2.1 s**, 3.5 s | East's corrections, by up to 80 s. No batch was refused | Before it |
| Drain: east's flows move, and its nodes are killed for 40 s | **28%**: 44% slow, 14% refused or failed, and 14% lacked a caller | **95 s, 109 s** | Twelve nodes can't take 25M and 15,000 lease events a second. They took about 21M | 80 s |
| Reboot: 60% of all machines, and 13 of the 20 nodes, each killed for 13 s | **7.4%**: 48% lacked a caller, 33% refused or failed, and 12% slow | **Over 2 minutes** | Groups had no majority. Then the probes' backlogs met a million restarts. A node took 9.5 GiB | Over 90 s |

The benchmark is not told when a rebooting region lacks a majority, so that row also blames answers for callers that were out of reach.
In the cut, east's scrape had up to 87 roots beside those of the two lost regions. Their severities were not recorded.
After the cut and the drain, many windows became final at once, while the check read them. The judge then fell up to 41 s behind, and most scrapes that page took over 5 s, in the drain for 90 s.

In the calm run, one service of 20,000 was a critical root for 25 s, though every path fails at the same 2%. The cause was not sought.

## An hour

The Kestrel load ran with `--shape clusters --witnesses 0.05`, and every call to the gateway failed from 130 s on. Three VMs of 8 cores each had a node in a cgroup of 4 GiB, page cache included, and two more played the probes.

At b67d0777 it [collapsed when the gateway died](bugs/gateway-down-starves.md), and was stopped after 13 minutes. The second try had that fix, and these are its first 47 minutes. Its windows had not been checked then.

| Minutes | Peak memory of each node, in GiB | Cores of each | Worst lag of answers, the judge and corrections, in s | Scrapes with the gateway's page |
|---|---|---|---|---|
| 0 to 5 | 2.6, 2.0, 1.9 | 2.2, 1.5, 1.5 | 1.9, 3.0, 2.7 | All, from 29 s after it died |
| 5 to 10 | 2.9, 2.3, 2.2 | 3.2, 1.8, 1.9 | 1.2, 3.1, 14 | All |
| 10 to 15 | 3.2, 2.9, 3.1 | 3.0, 2.0, 2.3 | 1.4, 8.7, 32 | All |
| 15 to 20 | 3.2, 2.6, 2.7 | 3.4, 1.9, 2.1 | 1.2, 12, 40 | All |
| 20 to 25 | 3.0, 2.5, 2.6 | 3.2, 1.8, 2.1 | 1.0, 3.2, 57 | All |
| 25 to 30 | 3.1, 2.8, 2.9 | 3.5, 2.0, 2.3 | 2.8, 19, 89 | All |
| 30 to 35 | 3.2, 2.9, 3.2 | 3.9, 2.1, 2.5 | 3.3, 19, 102 | All |
| 35 to 40 | 3.2, 3.4, 3.2 | 4.5, 4.8, 2.5 | 9.9, 23, 161 | All |
| 40 to 45 | 3.2, 3.4, 3.4 | 3.5, 4.9, 4.8 | 23, 119, 82 | All but one, which got no answer |

The first node judges, and 3.2 GiB is the limit that it gives its heap. Its status said that memory was tight, so it labelled no edge likely real or ghost. Corrections fell further behind in each redeploy.
**`leasemap_failing_up` was 0 in nine scrapes of ten,** since new callers' failures "have yet to be judged". The likely cause is that a dead gateway's ghosts fail in every window.

**The hour failed.** All three nodes came to their heaps' limit, ingest was refused for memory, and the kernel killed the second node in the 47th minute. The hosts took up to five of a node's eight cores. [What grew](bugs/held-finality-fills-memory.md) was all that waited for finality.

### The hour again

The load, the seed and the scripts were the same, on five new VMs, whose hosts took under a tenth of their time. Their disks were slow at times, so a node gave up its leads 18 times in the second run.

The first run had backlogs first and [the fix for the stale scrapes](bugs/ghosts-blind-the-scrape.md). It refused flows for memory from its eighth minute, and was stopped in its 13th. That found [the workers' memory](bugs/workers-hoard-memory.md), and this is the run with that fix.

| Minutes | Peak memory of each node, in GiB | Worst lag of answers, the judge and corrections, in s | Scrapes that were up, of 360 |
|---|---|---|---|
| 0 to 10 | 2.8, 2.2, 2.8 | 1.1, 3.0, 19 | 333 |
| 10 to 20 | 2.8, 2.7, 2.0 | 1.7, 2.9, 6.1 | 291 |
| 20 to 30 | 3.1, 2.9, 3.0 | 2.1, 18, 75 | 271 |
| 30 to 40 | 2.9, 2.3, 3.1 | 1.4, 3.0, 15 | 282 |
| 40 to 50 | 3.2, 2.3, 2.6 | 6.3, 3.5, 45 | 306 |
| 50 to 60 | 3.1, 2.3, 2.4 | 1.5, 3.2, 11 | 312 |

- **It was exact:** 361 final windows and 18 billion flows, with no false edge. No node died, and finality was never over 130 s behind. The nodes took 7.7 cores in all.
- **It paged throughout,** from 29 s after the gateway died. The monitor lost two scrapes of one node, whose idle connection had been closed. No scrape was up for 45 s at the longest, where `LeasemapFailingBlind` takes 2 minutes.
- **The second half was nearly level:** by 3.4, 0.3 and 0.0 MiB a minute. The first is the judge's node, and an hour does not show that its rise ends.
- **It missed the goals on delay.** Corrections took 12 s at p99, and 87 s at worst. They read their indexes from the disk, since 4 GiB leaves about 1 for the page cache. Around the 27th minute leads moved four times, the judge's node was short of memory, and a new edge took 27 s.

No backlog waited for a minute, so this run does not show backlogs going first. It also lacks the later changes to that, and the one that judges a withheld window at once.

## What stands in the way

| Limit | The measurement |
|---|---|
| **Nothing is spare for a drain** | The calm load takes 31 cores, and the machines' other costs 26. A drain with a node down in each region leaves 48 |
| **Corrections don't catch up under load** | Once they are a minute behind they stay so, since counting goes first. They took 3.3 of 40 cores in the surge, and 11.5 in the large redeploy |
| **Many outages at once** | About 2,000 dead services stop the judge for as long as they last. It had 4.8 of 47 cores then, and questions 11.8 |
| **No one stage is large** | A flow takes 5.4 times the bare program's CPU. The judge, questions, labels, leases and garbage are 12.5 of 28 cores. The rest is 620 ns a flow, or 2.7 times |
| **The tail** | 1.2% of calm answers are wrong against a goal of 0.1%. A machine idles for 40%, yet some thread waits for a core for 32% of the time, since work comes on the beat |
