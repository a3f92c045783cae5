# A proxy is followed only as declared

Up to 0.5.1 a call into a proxy's port with no route went to the one service that the proxy called in that window. That is a guess, and it drew confirmed edges that no call took: to the DNS server while the backend had no owner ([moors-7](bug-moors-7.md)), from a scraper ([oncall-9](bug-oncall-9.md)), and from a caller that was refused while another backend was served ([k-13](bug-k-13.md)). It also turned every "unknown" into a false edge, which undid the fix of [kube-7](bug-cleats-1.md). The patches for these were in the queries, and made [davits-9](bug-davits-9.md) and [legs-10](bug-legs-10.md).

## The rule

1. A proxy that has any route at any time of the window, even a disputed or possible one, is followed only by routes.
2. One with none is followed to its window's only callee, and only for a hop of which it accepted a flow.
3. Its flows to port 53 are its own.

So the role `proxy` with no route is a statement: all that it accepts goes to one service. If that is false, as for a proxy with a scraped port, nothing in the flows shows it. [oncall-9](bug-oncall-9.md) has the two histories. One route makes it exact.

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
