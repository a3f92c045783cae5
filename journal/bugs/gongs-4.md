# gongs-4: an ingress whose clients had machines' addresses paged for any small caller

**Found by** a tester, as gongs-4. The rules of [No page is lost](../lost-pages.md) brought it.

**Showed.** 66 of 18,066 calls failed, and the ingress paged.

**Cause.** At the middlebox itself, forwarded clients were taken for a machine's checks, and left out of the share.

**Fix.** A row says whether the middlebox took its calls in for a backend, and those count. Checks of its other ports still don't, and nor do a machine's flows into a proxy that has no route.

**Test.** `TestAMachinesCallsThatAGatewayTakesInAreNoChecks` in `internal/outage/observe`.
