# claims-4: a dead node gets its address back from its successor when a Service has led there

**Found by** a tester, as claims-4.

**Showed.** B1, and the same changelog line. n1 is Unknown, db takes its address, a Service with no selector leads to db and is deleted. Expected `web -> db`; got `web -> node:n1`, no notice.

**Cause.** The node's tenancy still lasted in the book, so it was acquired again when the Service's ended.

**Fix.** The source asks about an unreachable node's addresses in each round, and ends its tenancy once the map names a rival ([claims-3](claims-3.md)).

**Cost.** The address does not go back to that node when its successor leaves, but only when it reports again.

**Test.** `TestDeadHolderNeverEndsItsSuccessorsLease` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
