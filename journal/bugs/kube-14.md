# kube-14: a pod that was deleted by force between snapshots was dropped

**Found by** a tester, as kube-14.

**Showed.** Its last calls went to the next tenant, and its others to nobody.

**Cause.** Deleted pods that had not finished were taken to have been in an earlier snapshot.

**Fix.** They are in the snapshot, and end at their deletion. A pod that is deleted after its first crash has no dated end either, which random pods showed.

**Cost.** None.

**Test.** `TestPodThatIsDeletedByForceBetweenSnapshotsKeepsOthersOff` and `TestPodThatIsDeletedAfterItsFirstCrashMayHaveRunAgain` in `agent/internal/kube`, which the code without the fix does not pass.
