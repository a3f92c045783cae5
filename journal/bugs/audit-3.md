# audit-3, audit-7: a probe that states no progress counted as stuck while its missing batches were awaited

**Found by** a tester, as audit-3, audit-7.

**Showed.** After a restore, 54 of 330 batches of a backlog that drained oldest first were late. With several such probes they made a shared fault, and one that died held finality for an hour.

**Cause.** The source's wait began as its run first broke, and each gap's began later.

**Fix.** Each new batch of a run with an awaited gap counts as an advance. The gaps' own waits bound that.

**Cost.** A probe that keeps losing batches holds finality `silence` behind, where it was passed over.

**Test.** `TestASourceThatGoesOnSendingIsAwaitedForEachOfItsGaps` in `internal/ingest/flowlog`.
