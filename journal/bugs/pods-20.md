# pods-20: a Job took a custom controller's name while that had no pods

**Found by** two testers, as pods-20 and field-8.

**Showed.** A Rollout and a Job or CronJob were both called `web`. Once the Rollout had no pods, the other's calls were final as `web`.

**Cause.** A kind that the source does not follow was known only through its pods.

**Fix.** Its ReplicaSets and Jobs show it too. And once it has kept a CronJob, a Job or a pod from a name, that is saved until none has wanted the name for 30 days.

**Cost.** The suffix outlasts a custom controller that has really been deleted, which nothing shows.

**Test.** `TestRunDoesNotTakeTheNameOfACustomControllerThatHasNoPods` and `TestReplicaSetKeepsItsCustomControllersName` in `agent/internal/kube`.
