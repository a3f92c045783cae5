# kube-7: one cluster's gateway route took the other's calls

**Found by** a tester, as kube-7.

**Showed.** Two clusters ran one gateway. West was rolled to a new backend, and calls that east sent to the old one were final as calls to the new.

**Cause.** The latest route won, from any source.

**Fix.** A route may be `until_released`, as a lease may, and the agents' are. It stands until its own source ends it, and the port has a route only while all that stand agree. A front has the backends of them all. An agent's removal stands too, as "not known", until that gateway has left its fleet: its pods may disagree in a rollout. Making every route stand was rejected, since an old import's route would then cancel a newer one's for good. So was asking every source that leases the gateway to agree, since routes may come from a sender that leases nothing.

**Cost.** No route holds while clusters are on different versions. A route sent by hand no longer overrides an agent's. Retiring an agent ends its routes. A cluster whose gateway has never had a route for a port still does not contradict another's.

**Test.** `TestSourcesThatDisagreeGiveNoRoute` and `TestRoutesOfSeveralSourcesMatchTheModel` in `internal/leases/lease`, and `TestRemovedRouteBarsOtherSourcesOnlyWhileTheGatewayRuns` in `agent/internal/ledger`.

**What is left** shows in `test/known/pods/owners.py unrouted-gateway`, which is expected to fail.
