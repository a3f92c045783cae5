# wilds-1: a dead service behind an ingress did not page if its clients had machines' addresses

**Found by** a tester, as wilds-1.

**Showed.** With Kubernetes' default traffic policy, 3,000 of 3,000 requests failed, and that was a warning.

**Cause.** Every victim that was a machine was taken for its health checks.

**Fix.** No call that a middlebox has taken in is such a check. Calls that the ingress itself refuses still are: a new workload refuses its checks in the same way. [The rule](../lost-pages.md#2-a-page-follows-its-victims) has the cost.

**Test.** `TestErrorsBehindAnIngressPageThoughItsClientsAreMachines` in `internal/query`.
