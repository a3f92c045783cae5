# A proxy is followed only as declared

Up to 0.5.1 a call into a proxy's port with no route went to the one service that the proxy called in that window. That is a guess, and it drew confirmed edges that no call took: to the DNS server while the backend had no owner ([moors-7](bugs/moors-7.md)), from a scraper ([oncall-9](bugs/oncall-9.md)), and from a caller that was refused while another backend was served ([k-13](bugs/k-13.md)). It also turned every "unknown" into a false edge, which undid the fix of [kube-7](bugs/cleats-1.md). The patches for these were in the queries, and made [davits-9](bugs/davits-9.md) and [legs-10](bugs/legs-10.md).

## The rule

1. A proxy that has any route at any time of the window, even a disputed or possible one, is followed only by routes.
2. One with none is followed to its window's only callee, and only for a hop of which it accepted a flow.
3. Its flows to port 53 are its own.

So the role `proxy` with no route is a statement: all that it accepts goes to one service. If that is false, as for a proxy with a scraped port, nothing in the flows shows it. [oncall-9](bugs/oncall-9.md) has the two histories. One route makes it exact.

| Option | Verdict |
|---|---|
| Never follow a proxy without a route | Every pooler and sidecar would need routes, and users of 0.5.1 would lose those edges |
| Count `(unattributed)` as a second service | Tried for moors-7. A proxy that asks an unleased DNS server loses its backend |
| A list of ports that are a proxy's own | A guess for each port. Only DNS is called by nearly all |
| **The rule above** | Chosen |

## Where port 53 is kept

The first prototype kept it in the hop's key. That reaches paths, `/v1/hops`, samples and the matching of witnesses. Now only steps and a shard's evidence have it, and the shard takes it out of the rows that it counts.

## The upgrade

Sealed windows stay, and replicas seal at different moments, so the rule holds from a logged time. That is `proxies_from`, the end of the latest window that could have flows at the upgrade.

**What failed.** It was first `matching_from`, the time up to which windows had closed. `TestWhatReleasesStored` then found settled edges of 0.5.1 changed by the upgrade. And the lookups that 0.5.1 counted in open windows have no port, so `recompute` would have differed there.

## Late flows

Where only hours are kept, replicas add up late windows at different times, and "accepted a flow" would depend on which they had. There each failed flow stops at the proxy.

## Test

`TestAProxyIsFollowedOnlyToWhereItsCallsWent` plays 300 windows of a proxy whose wiring it knows, with whole, disputed and half-window routes, scrapers, lookups, refusals and a hidden backend. No edge may be one that no call took, none that the inputs show may be missing, and `recompute` must agree. It fails with any one of the three parts left out.

**What failed.** Calls into a proxy were still parked whenever its own hops were, though those no longer bear on a proxy with a route, nor on refusals. `TestAFlowForAWindowWithParkedOnesIsNotLate` caught the first. They now wait only for a source that may route the proxy.

## Fine points of following hops

Following also stops, unresolved, after 8 middleboxes or on entering one again by the same port.

In step 2:

- A route counts if it stands at any time of the window, even if it is disputed or its backend is not known.
- Flows to `(unattributed)` don't count, nor do those to port 53. So a proxy for DNS needs a route.
- A caller goes on only if the proxy accepted one of its flows at that port in this window. Calls that were all refused end at the proxy.

So a proxy with no route says that all it accepts goes to one service. If it has a port of its own, as for metrics, or calls a second service, give it a route for each port that it forwards.
In an upgraded cluster, the windows before the status's `proxies_from` are followed by step 2 on any port with no route, whatever was refused or looked up.

In an open window, one ghost among a proxy's hops would cut off all its callers. So there, step 2 uses only the hops that the proxy also had in a settled window of the hour before, if it has any. The others are *set aside* until the window settles.

An edge has its first hop's count. Relays are listed beside the edges and never added to them, so in each window edges + relays = hops = acknowledged flows.

| Routes | |
|---|---|
| Several for one port | The latest wins. |
| `until_released` | Only its own source's next event for the port ends it, or that source's retirement or listing. While another source's route stands too and differs, the port has none. A [front](../docs/answers.md#calls-rejected-in-front-of-a-service) has both backends. |
| An empty `backend` | Removes the route. With `until_released` it stands as one does, and says that the backend is not known, so no other source's route holds. |
| A [claim](../docs/addresses.md#claims), as the agents send | No other source ends it. It ends a route that is not `until_released` only if it is known to have begun later. Otherwise the two must agree. |
| Two that differ at one instant | Remove the route until the next one. |
| A change inside a window | That window has no route for the port. Sending the same route again is no change. |
| The backend's role | A backend is a gateway or proxy in every window that ends after its first acquire with that role. If it has had both, it is a gateway. The upgrade to 0.6.0 [can end a role](../docs/known-issues.md#restores-and-upgrades). |

A gateway's relays that no edge goes on by are its own calls, as far as is known. A blast radius lists the gateway as their caller, and the gateway's callers as possible. The gateway is quiet if those calls stopped in the hour before, and possible if they went into another middlebox on the way. It is hit if that is a proxy whose relays fail. A comparison of all callers counts them too, and one of a middlebox's callees counts all its relays.

An answer about one callee also has:

- `relays`: the relays into it, which are `confirmed` as edges are.
- If the callee is a middlebox, the edges that pass through it.
- `possible_callers`: services whose edges in the range ended unresolved at a middlebox that relayed to this callee, directly or through other middleboxes, in the range or the hour before. The hour is there because a proxy stops relaying when its backend dies. So are the callers that were followed past a proxy's set-aside hop to this callee. Their `reason` is `unresolved`, and they have no count.
- `quiet_callers`: services that had a confirmed edge to it in the hour before the range, and have none in it. When a service dies, its callers' flows often stop. Each has the `via` and the `last_seen` of its last edge, and no count. A blast radius goes on through them.

While a long lease outage is being corrected, the open windows of that hour may lack their last 10 s of corrections. That can only affect which callers are possible, and a quiet caller's `via` and `last_seen`.
