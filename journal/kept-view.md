# What is kept for questions

## The problem

Verdicts now come from [records](answers-from-records.md), but questions were still dear. The plan was a view: running sums in each shard, a snapshot
of the whole graph once a tick, and every question a slice of that. A profile came first. The cluster was warm, with three nodes and
`leasemap bench --rate 250000 --shape clusters --witnesses 0.05`: 9,000 services, 300,000 edges and 2% failures, amid redeploys.

| Question | Where its time went |
|---|---|
| Callers of an ordinary service | A quarter to scanning every path in each file's footer, since a sieve of 256 bits passes nearly any service once there are 46 proxies. A third to witnesses. Finding the flows in open windows took 0.2 ms |
| Callees, and their series and changes | 60 to 80% to matching witnesses, which merged every row of every open window |
| The gateway's callers | A third to copying each pair with a failure, and the rest to the look-back's files and to 36,000 edges in 13 open windows |
| A blast radius | The whole graph, 0.5 to 1.4 s, which its askers waited for each second and again as each window began. The search itself took 15 ms |
| Any, in four regions | The stops of dozens of proxies that ghosts seem to relay through, each read by itself: 120 reads of shards |

So summing the rows, which running sums would spare, was a tenth of a small question.

## Options

The figures for those that were not built are arithmetic.

| Option | Why not |
|---|---|
| A snapshot of the whole graph that every question slices | It saves 0.8 ms a question, or 0.27 of a core at a node's 333 a second. Making it with ways, marks and the look-back costs as much, for each range, and adds a tick to the 2 s in which an edge must show |
| Running sums | A retraction can't be taken out of first and last windows without each window's count. Those take 300 MB amid ghosts, and each step row costs two cache misses on all three copies |
| The open windows merged by hop, with later changes beside them | It makes a quarter of the searches, and so saves a fifth of a small question. Each window follows middleboxes in its own way, so the gateway gains least |
| Keeping the sum of the open windows that rest | Late leases touch every open window each second |
| The last window's graph while the next is read | It has flows from before the range. Reading the next one ahead is exact |
| **Keep what is small and dear to find, and index the rest** | Chosen |

## What is kept

| What | How it stays true | Gain |
|---|---|---|
| Each window's unmatched witnesses | A step judges again the hops that it could change. A window on disk keeps none, and sealing never uses them | Callees from 23 to 7 ms, with the next two |
| Nine minutes of files in both orders, with an index of their paths | They are immutable | Callers from 2.6 to 1.5 ms, and hops from 5.7 to 2.7 |
| The look-back, by caller and by middlebox | The same sightings as before, with two indexes | With the next, the gateway from 150 to 100 ms |
| Nothing for suspects, which are now yielded | | They had been about a tenth of a blast radius's garbage |
| The whole graph, and the stops at all middleboxes | Snapshots with their own `as_of`. They are renewed in the background within 2.4 s, and read ahead of each window | A blast radius waits only for the first |

The changes in a row were not timed apart. A kept graph drew on a view of the judge's that may be 3 s older. That age counts only if a later view has other records, and the
graph is then read again at once.

`TestWhatShardsKeepEqualsAPlainReadThroughRetractionsMovesAndRestarts` compares each answer with one that uses nothing kept, and with the model. Its first version passed
a fault that ignored a retracted failure, since its counts were too large to reach zero. It now retracts them all.

## A page makes one request

This part is [set aside](set-aside.md). A page makes four in 2 s. With it, a page sent those that it repeats together, to `/v1/batch`.

- **One JSON object** would make the callers wait for the blast radius, so each answer is sent when it is ready.
- **One compressed stream** would compress a popular answer for every reader, so each answer keeps its own gzip, and the page unpacks it.
- Each question is admitted, shared and labelled as if it had come alone. So a batch saves only the requests, and no question's work.

## Measured

Milliseconds of CPU a question, with HTTP and its share of garbage collection's assists. Two nodes of one cluster ran the two builds, and were asked in turn, three times, at
load averages of 70 to 110 on 32 cores. The reading of all stops came later.

| Question | Goal | Before | After |
|---|---|---|---|
| Callers of an ordinary service | 0.5 | 3.0, 3.0, 3.1 | **2.1, 3.0, 2.5** |
| The same with latest rates, as a page asks | | 3.5, 3.7, 5.6 | 1.7, 2.8, 2.4 |
| Callers of the gateway | 20 | 216, 300, 398 | **69, 94, 70** |
| Callees | 20 | 29, 41, 42 | 8.6, 10.9, 11.2 |
| A blast radius, with the graph's cost spread over 2 to 35 | 20 | 883, 1,635, 198 | **151, 75, 198** |
| Changes among callees | | 35, 41, 34 | 9.8, 12.1, 12.2 |
| Hops | | 6.4, 6.9, 6.7 | 3.7, 3.3, 4.1 |
| A timeline | | 11.2, 12.8, 11.8 | 2.6, 5.0, 4.6 |
| Callees' series | | 24, 27, 32 | 5.8, 8.1, 7.2 |

Over 2,000 questions in a row, callers took 1.4 ms: 0.7 in the shards, 0.3 in HTTP, and the rest in merging and labels. No view would bring that to 0.5 ms on this machine.

**A bad day.** `leasemap bench --bad-day --rate 100000 --shape clusters --witnesses 0.05 --duration 130s` has 2,000 pages, a dead node and tripled traffic. Each column is one run, on nodes
held to four cores, at load averages of 70 to 170. The second has the release's other changes too, and each build played its own page.

| | Goal | Before | After |
|---|---|---|---|
| Callers within 1 s | 99.9% | 85.8% | 99.95% |
| Callers; callees; blast radii that were stale | 0.1% | 48%; 51%; 87% | **29%; 43%; 53%** |
| Callees; blast radii within 2 s | | 93.4%; 86.4% | 99.4%; **97.4%** |
| Answers that were over 5 s old and did not say so | None | 12 | None |
| Worst new edge | 5 s | 6.5 s | 3.8 s |

**The cost of an incident.** At 1M flows a second the plain load took 3.34 cores. With failures, witnesses, a dead node and 1,000 questions a second it took 5.71, which is **1.71 times as
much against a goal of 1.25**. Questions took 0.8 to 0.9 s at p99 in both, which is about the wait for the judge. That is one run each, from 100 to 170 s. Four regions were not measured after these changes.

## What limits it now

The judge. With no readers, it and the collection of its garbage took 1.2 of a node's 1.85 cores in a redeploy. Its view was 2 to 4 s old, so questions waited up to 750 ms for the
next, and on a starved node it trailed settling by over a minute. Nearly all the stale answers that were looked at, with one reader, were stale for that reason.
In the crowd both survivors were busy: the judge took 19% of their CPU, and searching blast radii 14%. The rest was spread thin.

## The fleet's stops

Amid late leases nearly every middlebox seems to relay to some other. So a walk back from one ghost relay reaches the gateway, from there every proxy, and then the other regions' too.
Each region sent all those callers by name, for each question and in each round. A routed handover then made every region read the edges through its end, unshared.

**Should a ghost relay make 17,000 callers possible?** By the contract it does. Until its window settles, a gateway's first relay to a new backend has the same flows and leases as a ghost, and
any caller that stopped at the gateway may have made it. Following only confirmed relays would hide those callers for 100 s, just after a deploy. Following unconfirmed ones for one step only
would keep the gateway's and dozens of proxies', which is about half by arithmetic. Neither was built. So the list stays, and only what a limit lets through costs a question anything.

| Option | Verdict |
|---|---|
| Send ids, and keep the names at the asker | Not built. The rounds stay, and so does the joining of tens of thousands of ids for each question |
| Send a version with each share, and the stops when it has changed | Not built. Each node of a region has its own, and all requests on their way would get the whole |
| The asker keeps all stops, which a region reads for each asker | Built first, and not committed. The regions' readings of all stops took 3.3 and 5.9 s of CPU in 20 s, cold and warm, against 4.9 and 5.2 before |
| Both ends keep them for a second | Not built. Their ages add up |
| **A region reads them once in each whole second, on one node, and askers date them from that second's start** | Chosen. Those readings took 1.6 and 2.9 s, with a cheaper search for a group's rows |

An asker does so for 30 s after a walk that found four middleboxes or 1,000 callers. It holds for all callers of some services, in a live range of up to 10 minutes with no access logs and no filter by region.
The regions walk as before for other questions, and whenever the kept stops lack a middlebox or a region that has answered. The edges through handovers are kept beside them.
Their callers can be a round trip older than before, and `as_of` says so.

`TestAWalkOfTheKeptStopsFindsWhatTheRegionsWould` compares whole answers of three generated regions with those of the regions' own walks. It failed with each of four planted faults. The first of those walks listed a
middlebox's own callers as possible when a ghost relay led back to it, and no longer does.

**Measured** with twelve nodes on one machine at load averages of 90 to 220, so only CPU time means anything. The shape was `fleet`, changed to have as many ghosts for each service at a small rate:
containers lived a sixth as long, and there were five times the proxies. Each run had `--scale 0.06 --rate 140000 --queries 50`, and a profile from 40 to 60 s. It has 1,200 services, so its lists are far shorter than the
fleet's. The figures are for one answer, and leave out the HTTP server and garbage collection. They have the whole change, with parts that are renamed and joined without reflection.

| Seed | Milliseconds of CPU, before and after | Requests to other regions; the least is 3 | Reads of shards; the least is 24 |
|---|---|---|---|
| 21 | 9.7, **6.5** | 3.6, 3.1 | 31, 26 |
| 22 | 11.9, **6.0** | 4.6, 3.0 | 36, 26 |
| 23 | 9.2, no figure: the nodes got half the CPU, and almost no answer was in time | 4.0, 3.4 | 36, 42 |

Before the handovers were kept, a pair at `--scale 0.1` gave only 11.4 and 10.9 ms. Two more runs starved as the last did, one of each build. **The goal of 2 ms is missed.** A fifth of what is left is the 24 reads
for the callee itself, which is all that running sums would spare. A quarter is the requests and their waiting, and the rest is spread over packing, merging and listing.

**The reader was as dear as the nodes.** With no limit, 17,000 possible callers are 1.3 MB. A node takes 2.1 ms to encode them and 2.4 to compress them. `bench` took 24 ms to decode them, and the client 9 ms more
each time that it looked at a stale answer's labels, which it did twice. At 100 questions a second that would be four cores of the readers' machine. Now neither parses that list unless it is needed.

## A failing row's id across regions

A region sends only the records that bear on a question, and an id is that of its incident's first record. So a row could have another id than the list of outages. Sending each asked callee's
neighbouring records in the first round would not do, since a long outage may have begun with one that another region ended hours ago. The second round now reads all records of the services that may give a row.
That costs a round trip if there would have been no second round, and only while such a service has an outage. The whole graph does not do it.
