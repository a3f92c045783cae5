# kube-7: one cluster's gateway route took the other's calls

**Found by** a tester, as kube-7.

**Showed.** Two clusters ran one gateway. West was rolled to a new backend, and calls that east sent to the old one were final as calls to the new.

**Cause.** The latest route won, from any source.

**Fix.** A route may be `until_released`, as a lease may, and the agents' are. It stands until its own source ends it, and the port has a route only while all that stand agree. A front has the backends of them all. An agent's removal stands too, as "not known", until that gateway has left its fleet: its pods may disagree in a rollout. Making every route stand was rejected, since an old import's route would then cancel a newer one's for good. So was asking every source that leases the gateway to agree, since routes may come from a sender that leases nothing.

**Cost.** No route holds while clusters are on different versions. A route sent by hand no longer overrides an agent's. Retiring an agent ends its routes.

**Test.** `TestSourcesThatDisagreeGiveNoRoute` and `TestRoutesOfSeveralSourcesMatchTheModel` in `internal/leases/lease`, and `TestRemovedRouteBarsOtherSourcesOnlyWhileTheGatewayRuns` in `agent/internal/ledger`.

## A gateway that never had the route

East's pods had no route for the port, so its source knew of no port to veto. Their calls were final on west's backend.

**Fix.** The source records the missing fact: for as long as a pod of a gateway holds an address, it claims that service as its own, as it does [its nodes](pods-1-in-0.5.0.md). While one such source claims nothing of a port, the others' routes on it are only possible. A route from a sender that does not claim the service still holds. `recompute` does the same, and a listing that would have changed this in fixed time is too late.

**Cost.** One more route claim for each spell in which a gateway has pods. A port that only one cluster's gateway listens on is unresolved too: a hop keeps its callee's service, and not its cluster. `--service-prefix` keeps them apart. An agent of 0.5.0 makes no such claim.

**Test.** `TestOneFleetsRouteIsNotFollowedWhileAnotherRunsTheGatewayWithNone` and the generated `TestRoutesOfSeveralFleetsEqualARecomputation` in `internal/leases/lease`, and `TestGatewayWithNoRouteIsSaidToBeOfThisFleetWhileItRuns` in `agent/internal/ledger`. On two real API servers, the 18 calls now end at the gateway.

**What is left.** The same fix [failed for proxies](cleats-1.md). `test/known/pods/owners.py unrouted-proxy` is expected to fail.
