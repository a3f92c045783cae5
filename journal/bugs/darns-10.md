# darns-10: a slice that was drained ended the route of another slice

**Found by** a tester, as darns-10.

**Showed.** That one had the Service's last backend, whose answer lacked the outage. It was in no release.

**Cause.** [darns-5](darns-5.md)'s fix took one slice's last endpoints for all the Service's.

**Fix.** It applies only to a Service with one slice.

**Cost.** One with several, all emptied between two snapshots, keeps every route on record, as in [slices-2](slices-2.md).

**Test.** `TestSliceThatIsDrainedEndsNoRouteOfAnother` in `agent/internal/kube`. `test/known/pods/two-slices.py` shows the cost, and is expected to fail. No fix for that was tried.
