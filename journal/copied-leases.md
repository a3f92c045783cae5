# Copying leases between regions

## The problem

A flow is counted in the region that was sent it, and its other end may be in any. That end must be attributed at the flow's own time, by the same owner that its
own region gives, also after a cut of hours, a restore of either side, or the loss of the node that was copying.

## Options

| Option | Verdict |
|---|---|
| Send each flow to the region of its other end | It names nothing during a cut |
| Copy each source's events and claims, with their effective times | The follower would resolve rivals, retirements, listings and restores again, and every rule of the table would need a second, imported form. Sixty sources need sixty epochs in each region |
| Keep, for each follower, what has been sent | About 100 MB a follower by arithmetic, and lost with the node |
| Send the difference between two positions of the table | A claim needs a stable name. A tenure's start is not one: it moves once a rival has been archived, and the old claim would then never end |
| **Copy verdicts, and compare them with the follower's own table** | Built. The others were rejected on paper |

## What was built

The cursor, the pages and the progress have since been [redone](copies-as-a-log.md).

The exporter keeps nothing. For each address that has changed since a cursor, it sends who owns it from the follower's fixed time on. The follower is an ordinary source of claims,
`region:west`, on control's leader. It reads its own claims from the table, and sends the revisions that make them say the same. A round can be begun again after any fault.
Epochs, scopes, `awaited`, passing over and retirement then apply with no code of their own.

- **Names.** West's checkout is stored as `region:west/checkout`. It has its own id, routes and role, so hops, history and shards did not change, and each row's ends have regions.
- **No owner.** West's whole range is claimed by `region:west`, so that no wider lease of the follower, such as the internet's, names west's addresses. Calls to pods that have gone still show as
  calls to west, which a drain needs. The price is that a proxy's hop to such an address counts as a backend.
- **Rivals.** A copy prevails over a local lease of the same address. As a plain claim it made both unattributed, with a notice.
- **No circle.** The progress that a region states leaves out its peers' sources. A peer's progress also does not count as a sign that the local sources have all been heard, or a new region's first listing would be too late.
- **Archives.** An event may leave memory between two rounds, so a cursor counts cuts, and every address in a newer cut counts as changed. That sends ended leases twice, and makes a long cut need no listing.
- **Restores.** A listing begins where the copy was complete, and nothing revises the time before. The first version instead waited for the restored region to get that far, which would have stopped
  all copying for as long as one of its sources was silent.

## Departures from the plan

- One source for each region, not for each of its sources. A silent source of west holds all calls into west. Those are 2% of flows, and are parked. An owner that one source's event takes from another's can't be filed under either.
- Leases outside a region's ranges are not copied. Every region leases the internet and its databases' hosts, so the copies would be rivals of the local ones, and a cut would hold every outside call.
- An end's region comes from its stored name, since a hop has no address. So an unowned address in the counting region's own ranges is in `unknown`, and an outside endpoint is in the region that leased it.

## Measured

Four regions with 60,000 containers and 360 lease events a second each: all twelve listings took 4.4 s and 13 MB. After that 280 kB a second passed, with headers and heartbeats. That is 2.8 bytes a flow
at the 100,000 flows a second that ran, and would be 0.06 at 5 million. A call to a new service 135 ms away showed after 0.5 to 1.4 s, in 20 tries.

`TestCopyEndsWithEveryOwnerAndRouteOfItsRegion` loses requests and answers, cuts the link while both sides archive, and replaces the follower. Every owner and route must end equal, with no claim too late.
Planted faults each failed it: no reading of new cuts, no prevailing, no claim on the whole range, and a listing that leaves out unchanged claims. The last showed that the remainder of a
left-out claim can't be sent again, which would have stopped a follower for good. Such claims are now passed by, and the epoch is opened before the table is read.
