# borders-2: a call through one region's ingress was followed by another's routes

**Found by** a tester, as borders-2.

**Showed.** Two regions each had a gateway `ingress`, in pods of a network of their own. East's call to west's balancer got a final edge to the backend of east's ingress, and was missing at west's.

**Cause.** A role reached another region only on the leases in its own region's ranges. So east took `ingress` for a middlebox in just one region, its own, and led west's route there.

**Fix.** A region's copy has each middlebox's role, wherever its addresses are. The role travels as a claim on a route that leads nowhere, from the shared port to the service's own port 1 or 2. So it has a time,
is corrected and parked as routes are, and is in `leases export`. It follows from those claims, and is not stored.

| Option | Verdict |
|---|---|
| Never lead a route away from a region that has routes for its backend | By reading, it leaves the false edge if that gateway has no route, as with one that routes by path |
| Copy only that the name is a middlebox there | Built first. The false edge went, but the true caller was only possible, with a false `uncounted_calls` |
| **Copy the role** | The caller is confirmed, as it is in the gateway's own region |

**Cost.** Each new middlebox has its region's routes copied whole once more. A region asks for roles only once it has finalized its upgrade, and one that runs 0.6.0 gives none.

**Test.** `TestARouteToAGatewayInANetworkIsNotFollowedByAnotherRegionsRoutes` in `test/e2e`.
