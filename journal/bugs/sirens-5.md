# sirens-5: a scraper was still in the confirmed radius of its proxy's backend

**Found by** a tester, as sirens-5.

**Showed.** [oncall-9](oncall-9.md) remained if the proxy's route named a front, if the proxy checked its backend as often as it was scraped, and during an outage.

**Cause.** The route had to name the relay's callee. Relays that were as many as a port's calls tied that port to the backend, and an outage tied all.

**Fix.** A route is followed through fronts, and only a route ties a port. Two histories have the same flows: in one a port with no route is relayed one for one, and in the other it is the proxy's own, and the relays are health checks. So its caller is possible in both, and is hit in an outage.

**Cost.** A real caller of such a port is only possible until the port has a route. One reading fewer.

**Test.** `TestOnlyCallersThatARouteTiesToAProxysBackendAreSurelyInItsRadius` and `TestNeitherAnOutageNorAFrontChangesHowSureACallerOfAnUnroutedPortIs` in `test/e2e`. Both fail without the fix. They replace two that wanted such a caller confirmed.
