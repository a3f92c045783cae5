# buoys-6: exact calls to a redirected port behind a node port get a notice

**Found by** a tester, as buoys-6. It is open, and so nothing was paid for a fix.

**Showed.** Their windows have `probe_blind`. It came with [k-26's notice](k-26.md).

**Cause.** The flow has the port before the redirect, and a probe does not know whether a route depends on that.

**Failed attempt.** Giving the notice only for another address hid a gateway's wrong edges ([quays-2](quays-2.md)), and was reverted.

**Test.** Its script in `test/known`, which is expected to fail.
