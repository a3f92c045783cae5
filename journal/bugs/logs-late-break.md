# logs-late-break: an error that came just after a look missed its request

**Found by** a test, `TestEachReplyThatBrokeOffIsOneErrorOrIsReported`.

**Showed.** If the reader looked between a request's line and nginx's word that its reply had broken off, the request counted as good, and its window got `flows_lost`.

**Cause.** Every request that had been read went into that look's batch.

**Fix.** Once the cluster is finalized, the last 256 requests of a container's log of nginx wait for the next look, and are kept in the checkpoint meanwhile.
Leaving the last lines unread was rejected: while errors are dense, every place to stop is just before one.

**Cost.** Those requests show half a second later. An error that comes over half a second late, or after a restart, still misses its request.

**Test.** `TestErrorThatIsWrittenJustAfterALookFailsItsRequest` in `agent/internal/logs`.
