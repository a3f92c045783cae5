# legs-1 and others: judging every leg paged for healthy services

**Found by** a tester of the fixes for [pagers-7](pagers-7.md) and [pagers-5](pagers-5.md), which caused them.

| Showed | Cause | Fix |
|---|---|---|
| A proxy's finished failover paged (legs-1) | Its new backend passed for an occasional call | A relay that has kept up since its first flow, or lately, is not set aside |
| An idle service behind a scraped proxy paged (legs-2) | Calls from a gateway with no route were on no edge, so the scraper seemed to be the only caller | Such relays count as calls that have ended, since any that go on may be health checks. So a crash behind such a gateway and proxy pages nobody, and gets [a warning](cords-5.md) |
| A gateway's callers were hit once its stopped probe was declared again (legs-6), and a source that never came excused every gateway (legs-4) | A source with no progress was judged by its state | It excuses the silences that began before it was last heard of |
| A backend that was replaced long ago had a failing ratio (legs-5) | A closed metrics port kept the proxy's backends from then on | The port that stopped last decides, if its calls were steadily relayed. Without that condition, a proxy that later exited lost its dead backend (legs-10) |
| The map undercounted the stranded callers (legs-7) | Their list had a limit and no total | `total_unrelayed` |
| A scrape in an election had no outage (legs-8) | A list of sources that could not be read excused the gateway | The answer is partial |
| A port to a service was taken for one to its front (legs-9) | The front of an edge was guessed from the routes | It is kept (`TestAPortToAServiceIsNotTakenForOneToItsFront`) |

**Left.** A source with no progress that is retired during an outage still excuses it, since nothing records whether it once had some (legs-4). A proxy's dead backend is not told once its last other call is over 5 minutes old (legs-3). A refusing proxy's DNS server pages beside its dead backend, once the last lookup has left the range (legs-10).

**Cost.** None.

**Test.** `TestAProxysFailoverIdlenessAndFormerBackendPageNobody` in `test/e2e`, and `TestAProbeThatIsAwaitedAgainMayHaveBeenTheGateways` in `internal/query`, fail without the fixes. `TestStrandedCallsAreCountedBeforeTheLimit` holds the total.
