# storage-4: disks that filled in a lease outage stayed full

**Found by** a tester, as storage-4.

**Showed.** The lease source came back with under 128 MiB free, and nothing settled, for good.

**Cause.** Unsettled flows pin the log, so heartbeats, ticks, idle steps and other sources' leases used up the reserve. Below half of it followers dropped all large entries, those of settling too.

**Fix.** Members tell the roster when their disks are exhausted. A follower takes any entry of a group that has no quorum without such a disk. While settling is overdue, only the leases that it waits for are taken, and after 30 s without one ticks and idle steps stop. The reserve grows with the pinned log, since settling's moves and snapshots do. Events that bring no progress are taken for 90 s or 24 MiB, and then refused until settling moves. The sixteenth is an estimate, not a bound. [ops-2](ops-2.md), [ops-6](ops-6.md) and [ops-7](ops-7.md) changed these rules.

**Cost.** In that state heartbeats and lease sources that are ahead get 429, and answers are stale. The stop counts as an outage, so closing pauses afterwards. With a long backlog, flows are refused sooner. A sender that retries such events with no deadline must be restarted or retired.

**Test.** `TestALeaseOutageThatFillsTheDisksEndsWithTheSourcesReturn` and `TestEventsWithoutProgressDoNotUseUpTheReserve` in `internal/node`; `TestExhaustedDisksTakeTheLargeEntriesThatNeedThem` and `TestTheReserveGrowsWithTheLogThatIsKept` in `internal/cluster/replica`.
