# kube-25: a pod that was deleted as it started lost its lease

**Found by** a tester, as kube-25.

**Showed.** It was unattributed for its whole grace period.

**Cause.** It looked finished for a moment, and only a newer first start revived a tenancy.

**Fix.** An undated end is undone by any run that was not known, from that run's start.

**Cost.** None.

**Test.** `TestPodThatIsDeletedAsItStartsKeepsItsAddress` in `agent/internal/kube`, which the code without the fix does not pass.
