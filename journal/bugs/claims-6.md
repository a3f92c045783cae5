# claims-6: a Kubernetes source that is retired and returns gives a dead node its successor's address

**Found by** a tester, as claims-6.

**Showed.** B1; rare. Expected `web -> db`; got `web -> node:n1`, no notice. It needs the source's progress to have passed db's acquire (with a 3 s margin it showed in 1 of 2 runs; the script now has 12 s).

**Cause.** After a retirement, every tenancy that lasted in the book was acquired again, the dead node's too.

**Fix.** As [claims-4](claims-4.md) for a node, and as [claims-3](claims-3.md) for a pod on one.

**Cost.** None beyond theirs.

**Test.** `TestDeadHolderNeverEndsItsSuccessorsLease` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
