# twins-14: a stopped second cluster acknowledges writes again at a restart (lost data; operating.md "and then stops"; rare; 8376c8da)

**Found by** a tester, as twins-14. It is open, and the account is the tester's. A fix that it suggests has not been tried.

After the dispute, restart the three founders. They answer 200 for up to a second, in 4 of 9 restarts (2 runs of 3). The control had none. On 0.5.0 the second cluster never stops.
**Cause.** The dispute is only in memory (`calls/dispute.go`). **Fix.** Save it, and wait `disputeLasts` at the next start.

**Test.** Its script in `test/known`, which is expected to fail.
