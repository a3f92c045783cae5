# pagers-7: a crashed service paged nobody if its route was one step longer

**Found by** a tester, as pagers-7.

**Showed.** A gateway's route named the service's front or its proxy, or the first of two gateways gave up. The callers were quiet or looked healthy, and nothing paged.

**Cause.** Only an edge's last relay was judged, and only if the edge reached the service. A middlebox with no flows left gave only a warning, since its probe might have stopped.

**Fix.** Every leg of a call's way is judged, also beyond the front or proxy at which its edge ends. A leg into a front has stopped only if no backend is reached, so an idle canary pages nobody. Such callers have no edge to the service, so answers list them under `unrelayed`, and the metric comes from that list. The list of flow sources shows whether any probe stopped at about that time. If none did, the middlebox's silence is its own. A front whose ports have different backends stands for itself where no relay shows which was meant (`TestAStoppedRelayHitsNoBackendOfAFrontsOtherPort`).

At a proxy with no route, a scraper looks like a caller. So the leg counts only if next to none of the earlier callers have left.

**Cost.** While a middlebox is wholly silent, answers that need it read the list of sources. A fleet whose probes end every few minutes still gets only the warning for it. A sender that leaves out one middlebox's flows, and goes on stating progress, now pages. [Single ports](one-port-given-up.md) came later.

**Left.** A proxy with no route that stops trying, and goes on reaching DNS, pages nobody. It has the flows of a healthy one whose steady side call has ended, and whose pooled backend is seen only now and then. It gets [a warning](cords-5.md) if the backend has no address. A probe that ends within a minute of a middlebox's last flow may have been its own, since nothing records which source reported a hop.

**Test.** `TestGeneratedIncidentsAlongChainsAreToldAsTheyHappened` in `test/e2e`, which fails without the fix.
