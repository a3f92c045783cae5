# claims-3: a restart of the Kubernetes source gives a machine's calls to a pod on a dead node

**Found by** a tester, as claims-3.

**Showed.** B1, B9; the changelog's "A dead node, or a pod on one, no longer ends the lease of a machine". The source is stopped, any pod is made, and it starts. Expected unattributed (two claims), as before the restart; got `web -> default/job`, no notice.

**Cause.** round.go `missed` readmits the unreachable pod after a relist; its new acquire ends the line's lease, and the address is not vacant. Fix: don't readmit a Doubtful tenancy that is Rivalled.

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
