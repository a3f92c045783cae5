# rolls-3: while all disks hang, nothing says that ingest is refusing

**Found by** a tester, as rolls-3. It is open, no fix was tried, and so nothing was paid for one.

**Cause.** The flow logs keep their leaders, and control can't store a newer report.

**Left to try.** Count a write that has waited for seconds as a refusal.

**Test.** Its script in `test/known`, which is expected to fail.
