# ledges-1: a tenant with no lease had its errors charged to the previous one

**Found by** a tester, as ledges-1, before the change was released.

**Showed.** Behind nginx's stock error page, 360 errors of a dead backend with no lease were final on the sound service that had released its address, which paged.

**Cause.** A line with no upstream took [any upstream's last answer](couriers-3.md), and a vacant address went to [its last answerer](couriers-13.md).

**Fix.** [The port tells tenants apart](ledges-2.md). Since two may have one port, the join also gives a vacant address to its last answerer only if the line names an upstream.

**Cost.** If its lines name no upstream, a dead backend's errors are unattributed once its lease ends, as in 0.6.0.

**Tests.** `TestADeadBackendKeepsItsErrorsUntilAnotherHasItsAddress` and `TestOnlyABackendsOwnReplyIsItsAnswerAndTheLatestStands`.
