# faults-3: the fault test wanted flows to show before they were due

**Found by** a test: `TestPromisesHoldThroughFaults` broke `no-false-warning` once, at a load of about 150.

**Showed.** The run's first window began at 11:17:20. An answer at 11:17:25.5 said that no probe had watched it.

**Cause.** The test was wrong. It allowed 5 s from the window's start, but the cluster was founded only at 11:17:23.7, and the probes begin a second or more after that. An answer may trail an acknowledgement by 5 s. This is from the run's log, since its record was not kept.

**Fix.** The 5 s run from the first acknowledgement of flows. Where the cluster is up in time, that is the window's start, but for one request. Nobody else has reviewed this change.

**Cost.** None.

**Test.** `TestWatchedTimeMayBeDoubtedOnlyUntilItsFirstFlowsAreDue`.
