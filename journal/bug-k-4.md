# k-4: lease events filled a node's memory

**Found by** a reading of the journal, as k-4, which listed several uses of memory with no bound. They were then tried on three real nodes with 600 MiB each, under `ulimit -d`.

| Input | Showed | Now |
|---|---|---|
| Hours of lease events, before any probe reports | A node died after 1.47 million | 4 million are taken, and flows of that time then count exactly |
| The same routes again, with new times | A node died after 1.41 million | Refused |
| 13 million late flows among 9,000 services | Memory stayed near 200 MiB | |
| 100,000 lease events a second | A node died after 15 s | Open |
| 5.8 million different pairs within 3 minutes | A node died | Open |

The evidence about proxies, and questions about names and addresses, were not tried.

**Cause.** Events were archived only behind `final_before`, and a source that settling waits for is never refused. So memory grew for as long as closing waited. Routes are never archived.

**Fix.** Control's leader marks its ticks once it has half of the events that a node may hold, and has used half of its memory. The archive then follows `settled_before`. That is in the log, so all replicas cut alike.
A source whose route events take a third of the node's memory gets 429 for [repeating](bug-hulls-2.md) one.

Rejected: refusing the other events too, which would break the promise to the source that settling waits for.

**Cost.** Flows of the archived time are attributed from the files, which is [slower](bug-owners-6.md). A source whose routes are refused holds settling until it stops repeating them or is retired, or the nodes have more memory.

**Left.** The last 3 to 6 minutes of events stay in memory, however many. A node with far less memory than control's leader can still run out. Nothing bounds the pairs of a minute that is being sealed, though it was not proved that those ended the last run.

**Tests.** `TestLeasesLeaveMemoryWhileNoProbeReports` and `TestRestatedRoutesAreRefusedBeforeTheyFillMemory` in `internal/node`. `test/known/zones/memory.py` has the real runs, of which the open ones are expected to fail.
