# lanes-8: a load balancer's notices went on though it had a route

**Found by** a tester, as lanes-8. It came with [the fix of paths-7](paths-7.md).

**Showed.** A balancer in `--unprobed` kept its callers' addresses, and had a role and a route. The edge was exact, and its windows had `flows_lost` and `probe_blind`.

**Cause.** The backend's probe gave the notice for any call that had come through a balancer. It knew neither which balancer that was, nor its routes.

**Fix.** The caller's probe states the socket beside the call's name. The backend's probe then asks whether that socket had a route at the calls' times, and again until leases have settled them.

| Other option | Verdict |
|---|---|
| Have the caller state no name while the socket has a route | A pooled connection has only one name. It would keep its notice after a route came, and get none after one went |
| Hold progress until the route is settled | Under the Kubernetes source, each backend's probe would be 95 s behind |

**Cost.** One more query for each window's match. A route that is itself late leaves its first windows their notice. The notice for a late removal can follow finality by one query, and is lost if the probe has stopped by then.
The caller is still listed as possible beside its edge, as in 0.5.0.

**The same mistake elsewhere.** A mixed fleet then showed that the backend's witness gave `uncounted_calls` in any range of three windows. A witness no longer warns if its caller has an edge to that callee through a middlebox.
`TestWitnessBehindABalancerWithARouteGivesNoWarning` shows it.

**Test.** `TestCallsThroughABalancerWithARouteHaveNoNotice`, `TestBalancerGivesANoticeOnlyWhereItHasNoRoute`, and `TestUnroutedCoversTheTimesAtWhichNoHopIsFollowed` on generated leases.
