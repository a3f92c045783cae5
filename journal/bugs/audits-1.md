# audits-1: a blast radius had a gateway's unrouted refusals

**Found by** a tester, as audits-1.

**Showed.** A caller had 900 flows in the radius of `orders`, and 300 on its edge. The rest had failed at a port with no route.

**Cause.** A victim that a middlebox refused was given all its failures that ended at that middlebox. That is right only for a proxy with no route.

**Fix.** A gateway's refusals count for a service only on the edge to it.

**Test.** `TestARadiusHasNoneOfAGatewaysRefusalsThatNoRouteExplains` in `internal/query`.
