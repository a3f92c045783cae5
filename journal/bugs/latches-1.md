# latches-1 and latches-4: a copied role drew other regions' routes to it

**Found by** a tester of the fix of [borders-2](borders-2.md), as latches-1 and latches-4.

**Showed.** East's balancer led to its own plain `api`, and west had a gateway `api` in a network. East's call got a final edge to that gateway's backend (latches-1). A third region's private gateway also made a drain's callers only possible (latches-4).

**Cause.** A route is led to the one region that has its backend as a middlebox, and every middlebox now counted, even one that no other region can reach.

**Fix.** A role that came only with routes keeps its own region's routes at home, and draws no others. So those roles are worked out from their claims, apart from the stored ones that leases give.

**Left.** A region does not tell its own middleboxes apart in that way, and a plain service of the name does not keep a route at home. So the false edge still shows for west's own callers of that balancer, or if west's gateway is in its ranges, as in 0.6.0.

**Test.** `TestARouteToAGatewayInANetworkIsNotFollowedByAnotherRegionsRoutes` in `test/e2e`.
