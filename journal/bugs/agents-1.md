# agents-1: an old route took the calls of a gateway pod that was reported late

**Found by** a tester, as agents-1.

**Showed.** Calls that went to `new` were final as calls to `old`.

**Cause.** The lease was dated back to the pod's start, and the route's end was not.

**Fix.** A pod's arrival removes the routes that it lacks, over the time in which it may have run.

**Cost.** None.

**Test.** `TestRouteEndsWhenAPodThatDisagreesStarted` in `agent/internal/kube`, which the code without the fix does not pass.
