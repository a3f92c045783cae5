# pods-8: a pod that was deleted while its kubelet was late lost its last run

**Found by** a tester, as pods-8.

**Showed.** A pod in a crash loop started again and was deleted. Its next status was the final one, with that run's dates. The run's 18 calls went to a wider range.

**Cause.** A lease whose end was only inferred came back for a run that was going on, and not for one that was first heard of when it was over.

**Fix.** A new dated run that reaches past an inferred end begins a tenancy. Such an end also stays possible for the 2 s that a deleted pod may run on, which a random play showed going to a range.

**Cost.** None.

**Test.** `TestRunThatIsFirstReportedAfterADeletionIsClaimed` in `agent/internal/kube`.
