# A question costs what it asks about, and a crowd starves nobody

## The problem

At [the fleet load](where-the-time-goes.md#more-questions-and-for-longer), 1,000 questions a second left 45% within a second and over half `partial`. With 2,000 open pages, questions took 28 of 56 busy cores.
The judge then stood still in all four regions, corrections fell 131 s behind, one region took half of its flows, and no scrape was answered. So readers could stop the paging.

A node's gates bound what it computes itself. Among regions nearly all of a question's work is done by other nodes, and nothing bounded that. The profile of the pages, 20 s on all 24 nodes, showed five causes.

| Cause | CPU-seconds, of 1,119 | Change |
|---|---|---|
| Every node read the fleet's whole graph without a pause, and asked each of a region's nodes in turn for its share | 218 in the shards, and about 100 in merging | One node of a region serves a window's requests. A busy asker whose reading took over 2.4 s begins no other until four times that has passed, and refuses blast radii meanwhile, before any read |
| In regions a name has several ids, and a group of callers was looked for in whole history files and in the whole look-back | Most of 104 | A few callers are found by caller, as one is |
| A shard's one queue for slow reads held 256, which ran for up to 10 s though their askers wait 2 | 263 ran there | No read begins once its asker can't use it. Scans take turns across a node's shards, and rest while Go's scheduler has other work waiting: as long as they worked, or three times that for a whole graph |
| The judge's windows and the kept stops waited in that queue, and a scrape's request at the gate of all light shares | | Each has a lane or a gate of its own |
| A read that took over 0.5 s was also sent to a second replica, as every whole graph's did, and both were given up after 2 s | Not told apart | Such a read has 12 s, and is sent again after 4 |

The rows overlap. **No change here has been measured by itself on those machines.**

**Why the scheduler's queue, and not the process's CPU time.** The gates' shares shrink once a node uses 85% of its cores. On those VMs a process got 2.1 to 2.3 of four however busy it was, so they grew instead.

## Refusing at the asker

24 askers with 64 slots each keep 1,536 questions under way. If the regions answer 200 a second, each then takes 7 s, which is what the slowest took. A region's gate refuses its part after 2 s, when the other three have done theirs.

So an asker's slots follow how long the fleet's answers take, as TCP's window follows loss. Those who wait then go newest first, and are refused after half a second.
These figures are from a model in simulated time, `TestQuestionsBeyondWhatTheRegionsCanAnswerAreRefusedByTheirAskers`, whose regions answer 200 a second in order.

| Questions a second | Answered within 1 s, a second: before, after | Most work waiting in the regions |
|---|---|---|
| 300 | 14, **190** | 7.5 s, **0.7 s** |
| 1,000 | Not run, **202** | 0.7 s |

| Option | Why not |
|---|---|
| A fixed few slots | [As before](bugs/k-79.md), a count can't tell load from a slow node. The throttle takes none until over half of 16 answers are slow, and never in a single region |
| Throttle once a quarter are slow | Built first. With one answer in twelve slow by chance, four askers refused 14 of 11,822 questions that the regions had room for |
| Keep the order of arrival | By arithmetic, each question that got in would have waited nearly 2 s |
| Regions report their load in each share | Not built. It needs a field on the wire, and a measure of load that holds on those VMs |

**Cost.** While most answers are slow for another reason, such as a starved region, a node has only 4 under way for each kind, and refuses what it used to answer late.

## Outages

A question laid out every record in its range ([brinks-8](bugs/brinks-8.md), [brinks-9](bugs/brinks-9.md)). It now takes a service's records only if that is asked about or is a middlebox, or if a victim is asked about or has a middlebox or a virtual IP on its way.

Those last can change another service's rows: a proxy's refusals are shared among its backends, and a stop is hidden by a later one on its way. Picking among them would need each of those rules a second time, so all are kept, at a linear cost.
An index of each view would spare the scan of the victims, which is a few milliseconds for 300,000.

The verdicts that the tests in `internal/query` draw were compared with and without the picking. All 1,273 were the same, but for those of one more test, whose rows pass through a service that has no role, as no shard's do.

## What stands in the way

At 100 questions a second the fleet spends 5.3 cores on them, and no piece has over a fifth of that.

| Piece | Cores | What would lift it |
|---|---|---|
| Searching the open windows, mostly for the stops at all middleboxes | 0.7 | Readers could use the merges' index, if it were copied with the rows. That saves about a third of the cache misses |
| Following those rows through middleboxes | 1.0 | Each window is followed by its own evidence |
| Heartbeats, ten a second to every node of every other region while any question waits | 0.3 at the senders | Hurrying only the asked node would find a cut about 0.1 s later |

In the crowd, whole graphs took about 7 CPU-seconds for each asker and window. Sharing one among a region's nodes would let a crowd have its blast radii.
