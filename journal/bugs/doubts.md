# doubts-1 to 3 and 5 to 9: what the lease sources' fixes broke or left

**Found by** a tester of those fixes. The tests are in `agent/internal/kube`.

| Id | Showed | Cause | Fix | Test |
|---|---|---|---|---|
| doubts-1, a regression | A hook's pod that ended took seconds from a Service that it was never behind | Former pods were matched by labels alone | One must have started, and have a port of the Service | `TestPodThatWasNeverBehindAServiceTakesNoTimeFromIt` |
| doubts-2 | After a long outage, one refusal still dropped CiliumNodes | The 30 s ran from the last answer | They run from the first refusal. A restarted source knows from its cursor that it was served them, and waits too | `TestPassingRefusalOfAnOptionalResourceDropsNothing`, `TestRestartedSourceWaitsOutARefusalOfWhatItHadBeenServed` |
| doubts-3, a regression | An old slice took a pod's calls when its node flapped | The endpoint's standby claim was dated anew | It is as old as its entry | `TestOldSliceTakesNothingFromAPodWhoseNodeFlaps` |
| doubts-5, a regression | Deleting one Service blanked an endpoint that others list | Its endpoints passed for skipped | What was listed before the last snapshot is not | `TestDeletedServiceTakesNoTimeFromAnEndpointThatOthersList` |
| doubts-6, a regression | A shared external IP took its address from a later line | It had no creation time | It has its oldest Service's | `TestSharedAddressIsAsOldAsItsServices` |
| doubts-7, a regression | A reset connection gave `leases_unwatched` | See [the needless notice](gap-with-no-notice.md) | The same | The same |
| doubts-8 | A CronJob's first run took a custom controller's name | Only pods reserved it | A CronJob or Job does too | `TestCronJobThatHasYetToRunLeavesACustomControllerItsName` |
| doubts-9 | After a restart a stale slice led to a stranger's pod | A list's latest possible date passed for proof | Only the slice's creation or a watched edit counts | `TestListedSliceIsNoNewerThanAPodForALaterEdit` |

**Cost.** After a restart, an endpoint that was added later than its slice leads to a pod only by `targetRef`, unless the slice is newer than the pod.
