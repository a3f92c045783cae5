# probe-8: a caller behind a load balancer that keeps its address is hidden (partly fixed)

**Found by** a tester, as probe-8.

**Showed.** `web` made 20 calls to `checkout` through a balancer that has no probe and changes only the destination. The map had `web -> balancer`, and `checkout` had no caller and no notice.

**Cause.** The callee's probe leaves a probed caller's calls to that caller's probe, which knows only the address that was dialled.

**Why no probe can tell.** The caller's sees what it would if the balancer were the server. The callee's sees what it would if the balancer were a router. Both of those are healthy fleets, so a notice from either alone would be on nearly every window. Only the two sightings of one connection together show the balancer.

**Fix.** Both probes pick the same handshake without a word between them: the one whose hash of opener and sequence number is least in its window. The caller's states that for each socket in `--unprobed`, and the callee's asks about its own for each opener and socket, through the lists of [old-15](old-15.md). A match is the same connection, so it is no guess. It finds only one backend, but a notice is on the whole window. The map still draws only what the caller's probe saw: reporting the call at the callee too would double it where the balancer has a route.

**Not fixed.** Later packets have no mark but the opener's port, which Linux uses for several destinations at once, and so has UDP. Only the connection that was matched is followed. A fleet of over 2,500 probes does not check, since each query would store a description. Neither is a balancer checked that is not in `--unprobed`: a caller can't tell its address from a pod's.

**Cost.** None without `--unprobed`. With it, a machine that calls those ranges stores its description with each query, with up to 9 KB more. A query has 16 bytes more for each opener and socket in each window, up to 256 KB. Neither was measured in a fleet. Progress does not wait, so with a `close-delay` under 30 s the notice may follow finality. A balancer that has a route gets the notice too, since probes know no leases.

**Designs that were rejected.** None was built.

| Design | Why not |
|---|---|
| Doubt a call that comes by way of an address in `--unprobed` | Any router would give notices, and a cloud's balancer is no hop at all |
| Callers state the marks of their calls to unprobed addresses, as for [published ports](../published-ports.md) | The callee does not know which calls to ask about, so it would check every call that it leaves: 5M a second at Kestrel, through descriptions that are stored in the logs |
| Sample the first handshake of a window | A millisecond between the clocks makes that a different one for a busy caller |
| Both ends report, and the cluster merges them | It doubles ingest, and needs a connection's identity in every flow and a new stage |

**What works.** A lease that gives the balancer a role and a route, such as `10.0.0.3 balancer gateway 443=checkout:8443`, draws `web -> checkout` in the tester's scene. The Kubernetes source gives a Service its load balancer's addresses.

**Test.** `TestCallsThroughABalancerThatKeepsTheirAddressAreNoticed` and the others in its file. `go run ./test/known probe-8` has a connection that is older than the probes, and is expected to fail.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
