# backup-8: a new cluster gave an all-clear for the time before it

**Found by** a tester, as backup-8.

**Showed.** A probe went on from a lost or replaced cluster to a new one. That answered "no callers", final and fully watched, back to the probe's start.

**Cause.** Every request gave the run's start as `watching_since`, and a log took that as watched though another cluster had the flows.

**Fix.** The Go probe moves `watching_since` up to what has been acknowledged. The cluster that gave those acknowledgements keeps the least, so nothing changes there, and any other counts only the time whose flows it gets. A cluster that the probe comes back to sees the jump, and marks it `flows_lost`. For other senders, a run whose first batch is missing watches only from its first time in this log. A cluster ID in each batch was rejected: it would have changed the batch and spool formats, and would not say where the other cluster left off.

**Cost.** None measured. The window in which the probe moves counts as watched, as does the one in which a probe starts.

**Since 0.5.1.** A sender that kept its `watching_since` and reached the new cluster with a heartbeat was still believed, as a tester showed on 0.5.0. Now a live run watches no time before the log began until its first batch is stored there. The fix is from the work that was set aside, where a run with no `clock` was live only if it stated nothing from before the log. The tester's run stated a few seconds less, so that bound is now `slack` earlier. A run with no `clock` that is further behind is the same requests as a replay, and is believed. A quiet probe that started before its cluster leaves that time `not_observed` until its first batch. The test is `TestAQuietRunWatchesNoTimeBeforeThisLogUntilItsFirstBatch`.

**Tests.** `TestAProbeClaimsNoTimeThatAnotherClusterTook` in `client`; `TestARunWatchesNoTimeBeforeTheBatchesThatThisLogHas` and `TestTimeThatARunSentElsewhereIsMarked` in `internal/ingest/flowlog`.
