# sirens-5 and others: what the verdicts on ports still miss

**Found by** a tester. They are open, and no fix has been tried. The causes are from reading.

| Showed | Cause |
|---|---|
| A scraper is in the confirmed radius if its proxy's route names a front, or the proxy checks its backend as often (sirens-5) | `routesBypass` wants the route to name the relay's callee, and checks pass for relays |
| A gateway that gives up on a port is missed, or the next is blamed in some views, if another port leads to the same service (sirens-6) | `toRoutesEnd` names a leg by its last stop alone, and a question reads only its own stops |
| A proxy that gives up on one port of a front pages nobody (sirens-7) | Past the front, `legOf` finds no route to the backend |
| A quiet port's ongoing outage has no row in a range of an hour, and a busy one's partial outage hits other ports' callers (sirens-8, sirens-14) | `hadOutage` looks only at the last 30 s and at the whole range |
| `callees` lists a caller as its own possible caller (sirens-11) | The report takes the calls past a front for calls to the service that was asked about |

**Test.** Their scripts in `test/known`, which are expected to fail.
