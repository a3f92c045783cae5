# k-4: lease events filled a node's memory

**Found by** a reading of the journal, as k-4, which listed several uses of memory with no bound. They were then tried on three real nodes with 600 MiB each, under `ulimit -d`.

| Input | Showed | Now |
|---|---|---|
| Hours of lease events, before any probe reports | A node died after 1.47 million | 4 million are taken, and flows of that time then count exactly |
| The same routes again, with new times | A node died after 1.41 million | 4 million are [taken](awaited-routes.md) |
| 13 million late flows among 9,000 services | Memory stayed near 200 MiB | |
| 100,000 lease events a second | A node died after 15 s | Open |
| 5.8 million different pairs within 3 minutes | A node died, in some runs | 12 million were taken |

The evidence about proxies, and questions about names and addresses, were not tried.

**Cause.** Events were archived only behind `final_before`, and a source that settling waits for is never refused. So memory grew for as long as closing waited. Routes are never archived.

**Fix.** Control's leader marks its ticks once it has half of the events that a node may hold, and has used half of its memory. The archive then follows `settled_before`. That is in the log, so all replicas cut alike.

That left the last 3 to 6 minutes of events in memory, however many. So the table now has a weight, and [limits](../../docs/operating.md#room-for-leases) on it. Near them it is archived right up to `settled_before`, and a source that is ahead of settling gets 429.
One that settling waited for had a reserve, and got 400 past that.

**That limit was undone.** A tester showed five hangs, [berths-2](berths-2.md) to [berths-6](berths-6.md), some on input that had fitted before. A refusal of what settling waits for stops the settling that would make room. Only sources that are ahead of it are now refused, and the crash stayed open until [the table kept room](../room-to-end.md).

With only those limits a node still died, after 3.1 million events: the table's array grew by 115 MB while garbage filled the runtime's limit. An allocation of over an eighth of that limit now has the garbage freed first.

**Cost.** Flows of the archived time are attributed from the files, which is [slower](owners-6.md). A node with 4 GiB holds about 5 million events of a source that is far ahead, in place of 8. Once memory is full, a source that is under 10 minutes ahead of settling can get 429 too.

**Pairs.** A profile had 139 MB of 223 in the look-back's index, which held every pair of two hours, and a node died as it built a minute's file. That index now starts anew past an eighth of the memory, and questions read the files in its place. Small nodes take turns at smaller files. A file that does not fit in free memory is put off, and status says so.

Refusing those flows was rejected. No wait makes their minute smaller, so their probe would hold finality for good. And an hour's file has the pairs of sixty minutes that each fit.
The cost is that later history stays unpacked behind a file that is put off, until the node has more memory or that file's time expires.

**Left.** A node with far less memory than the others can still run out. Service names are not weighed.

**Tests.** `TestLeasesLeaveMemoryWhileNoProbeReports` in `internal/node`, and `TestAFloodIsRefusedOnlyAheadOfSettlingOrWhenFullAndStopsNoOtherSource` and `TestAFloodThatSendsNoHeartbeatStillSettles` in `internal/leases/control`. `TestAFileThatDoesNotFitInMemoryWaitsAndLosesNothing` and `TestEverNewPairsDoNotFillTheLookBacksIndex` in `internal/count/shard`. `test/known/zones/memory.py` has the real runs.
