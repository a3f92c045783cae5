# kube-13: a move that was reported too late left no notice

**Found by** a tester, as kube-13.

**Showed.** The previous tenant was final, with no `lease_too_late`.

**Cause.** A moved pod's start was dropped if it was before the stated progress.

**Fix.** The true start is sent if it is later than the old tenancy's.

**Cost.** None.

**Test.** `TestMoveThatIsReportedTooLateHasItsTrueTime` in `agent/internal/kube`, which the code without the fix does not pass.
