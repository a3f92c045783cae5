# Routes name no region

**Problem.** A route names a service, and an edge is stored by routes alone, in the caller's region. If a name is a middlebox in one region and something else in another, the edge may be followed to the wrong one (twin-gateway, latches-1, sluices-1). Likewise a row is in the region whose lease names it, and not in that of its address (borders-19). All four are still open. This is what was weighed, by reading, and what was built.

| Option | For | Why not |
|---|---|---|
| Stop at any name that several regions have | All three edges | Most fleets have the same gateway in every region, and all their edges through it would end there |
| Never lead a route away from a region that has leased its backend | latches-1 | The table knows that a name has been leased, and not since when. Replicas that seal a window on either side of the first lease would differ. It needs a stored time for each name |
| Cut a stray edge as the shares are merged | All three edges | The cut depends on the range's relays, so final ranges would not add up, and would differ from `recompute`. Series and outages would not be cut |
| Copy which region each relay went to, by window | All three edges | It would be exact. But sealing would then wait for other regions' flows, and not only for their leases |
| Store a lease in a peer's ranges under that peer's name | borders-19 | Leases from before the join keep their ids until they are sent again, and would then be too late |
| **Warn** | All four | Built. The edge or the region is still wrong |

`target_unknown` comes if the merged relays went to another region than the edge was followed to, and the namesake there has other routes. `counted_elsewhere` comes if a filter by a peer's region would pick a service that this region leases in that peer's ranges. That takes a pass over the leases in memory, which such questions share.

**Tests.** `TestAnEdgeThatWasFollowedToTheWrongRegionsGatewayWarns` and `TestAFilterByRegionNamesTheServicesThatAnotherRegionLeasesThere` in `test/e2e`. The three scripts still show their bugs.
