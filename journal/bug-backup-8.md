# backup-8: a new cluster gave an all-clear for the time before it

**Found by** a tester, as backup-8.

**Showed.** A probe went on from a lost or replaced cluster to a new one. That answered "no callers", final and fully watched, back to the probe's start.

**Cause.** Every request gave the run's start as `watching_since`, and a log took that as watched though another cluster had the flows.

**Fix.** The Go probe moves `watching_since` up to what has been acknowledged. The cluster that gave those acknowledgements keeps the least, so nothing changes there, and any other counts only the time whose flows it gets. A cluster that the probe comes back to sees the jump, and marks it `flows_lost`. For other senders, a run whose first batch is missing watches only from its first time in this log. A cluster ID in each batch was rejected: it would have changed the batch and spool formats, and would not say where the other cluster left off.

**Cost.** None measured. The window in which the probe moves counts as watched, as does the one in which a probe starts.

**Left.** A sender that keeps its `watching_since` and reaches the new cluster with a heartbeat, as a quiet probe of 0.4.0 does, is believed. Nothing tells it from one that had no flows.

**Tests.** `TestAProbeClaimsNoTimeThatAnotherClusterTook` in `client`; `TestARunWatchesNoTimeBeforeTheBatchesThatThisLogHas` and `TestTimeThatARunSentElsewhereIsMarked` in `internal/ingest/flowlog`.
