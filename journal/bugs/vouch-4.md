# vouch-4: a refused lease request had saved its `unready`

**Found by** a tester, as vouch-4.

**Showed.** A lease request that gets 400 because it cannot be ordered has still saved its `unready`.

**Cause**, from reading. `checkOrder` comes after `table.Apply`, whose `Added` leaves out readiness.

**Fix.** A new statement on readiness counts as a new event, which shows that the request is no copy of one that was taken. So only a request whose events are all repeats is refused.

**Cost.** None.

**Test.** `TestALastIsNotRefusedOnceItsNewStatementOnReadinessIsSaved` in `internal/leases/control`.
