# probe-8: a caller behind a load balancer that keeps its address is hidden (open)

**Found by** a tester, as probe-8.

**Showed.** `web` made 20 calls to `checkout` through a balancer that has no probe and changes only the destination. The map had `web -> balancer`, and `checkout` had no caller and no notice.

**Cause.** The callee's probe leaves a probed caller's calls to that caller's probe, which knows only the address that was dialled.

**Why no probe can tell.** The caller's sees what it would if the balancer were the server. The callee's sees what it would if the balancer were a router. Both of those are healthy fleets, so a notice from either alone would be on nearly every window. Only the two sightings of one connection together show the balancer.

**Designs that were rejected.** None was built.

| Design | Why not |
|---|---|
| Doubt a call that comes by way of an address in `--unprobed` | Any router would give notices, and a cloud's balancer is no hop at all |
| Callers state the marks of their calls to unprobed addresses, as for [published ports](published-ports.md) | The callee does not know which calls to ask about, so it would check every call that it leaves: 5M a second at Kestrel, through descriptions that are stored in the logs |
| State a sample of those marks | It finds one backend of a balancer, and the others stay silent |
| Both ends report, and the cluster merges them | It doubles ingest, and needs a connection's identity in every flow and a new stage |

**What works.** A lease that gives the balancer a role and a route, such as `10.0.0.3 balancer gateway 443=checkout:8443`, draws `web -> checkout` in the tester's scene. The Kubernetes source gives a Service its load balancer's addresses.

**Test.** `go run ./test/known probe-8`, which is expected to fail.
