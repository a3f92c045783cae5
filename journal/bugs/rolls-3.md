# rolls-3: while all disks hung, nothing said that ingest was refusing

**Found by** a tester, as rolls-3.

**Showed.** With three nodes on one frozen file system, no batch was acknowledged. Answers were stale, but had no `ingest_refusing`, so its alert did not fire.

**Cause.** Heartbeats wait for no disk, so the flow logs keep their leaders. And control can't store a newer report.

**Fix.** A leader that has had entries to commit for 5 s, and has committed none, says so in its heartbeats. Each node that holds the group names it in its status, and for a flow log its stale answers warn.

Rejected: going by the node's own disk. One hung disk stops no write, and would raise a critical alert.

**Cost.** A byte in each heartbeat. A node that holds no stalled flow log does not warn.

**Test.** `TestIngestIsSaidToRefuseWhileMostDisksHang` in `internal/node`, and `test/known/crews/hung-disks-no-page.py`, which now passes.
