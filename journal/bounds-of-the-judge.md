# The bounds of the judge

[One window of a full mesh](bugs/brinks-6.md) killed every node, and each start met it again. A smaller heap only moved the size at which it did, from 2,200 services to 3,200 on 2 GiB.

**Invariant.** What the judge takes of a window, and the paths that it keeps, are bounded for each service and in all. What it gives up depends only on the services' sizes, so every replica and `recompute` agree.

The bounds are constants: 2 million in all, and 300,000 for one service. The largest region that was measured has a million paths. A service with up to 16 callers is never cut down, so there is also a term that grows with the services.

## A window

A callee's weight is its distinct callers, and 2 more for each port at which one fails. Over the bound, its callers are summed as `(others)`. Only the chosen way was built.

| Choice | Why not |
|---|---|
| A bound by the node's memory | Replicas would differ |
| Each shard sums what is over its share | The result would depend on the shards, and `recompute` has none |
| Keep the rows that fail, and sum the good ones | A path at 2% would be seen only when it fails, and so be an outage |
| Sum the largest services first | A gateway with 9,000 callers would lose its verdicts to a mesh of 2,200 |
| **Class services by the power of two of their weight, and sum the class that has the most** | Chosen. It needs no tie-break by ids, which `recompute` numbers otherwise |

A sum is a path from its first open window, or its page would wait for the leases. Middleboxes are weighed apart from plain callers. Where they are summed, the calls behind them are dropped: without that a test saw a relay that had "stopped".

The shards give 3 million rows of a step together. Beyond that the judge reads slices of the callees, once to weigh them and once to keep what is judged. A question already had `Callees` and `MaxRows`, so no format changed. A shard of 0.6.0 gives every row whatever the `Callees`, so at cluster version 8 a window is still read whole, and then summed alike.

## The book

A mesh that takes turns is small in each window, and fills the book in minutes. So when the book is over the bound, the next step halves the paths of the class that has the most, and the idlest go. An outage loses no member. If too few paths are free, the service's new callers are summed. The book so stays within the bound and one window's paths.

## Upstreams

A middlebox keeps 10,000. One that is full forgets those with no request in this hour or the last, and takes no more until then. Evicting the oldest for each new one would let a stream of names displace the upstreams in use.

## Measured

Three nodes of 2 GiB each, on a busy machine, one run each. A plain service fails after the mesh has been sent.

| Mesh | Deaths | The plain page | Most memory |
|---|---|---|---|
| 2,200 services, three windows | 0 | 19 s | 1,030 MiB |
| 2,200, and all of it fails | 0 | 24 s | 1,254 MiB |
| 1,400, just within the bound | 0 | 24 s | 1,037 MiB |
| 810, and all of it fails, just within the bound | **10** | 18 s | All |

## What is left

- The last row. Its 656,000 victims are copied for each window that is not final, at about 430 bytes each. The bound can't be much lower, since 300,000 paths that all fail must keep their names. Victims must become cheaper. It is the known issue many-victims. Keeping only the newest states of such a chain still gave 3 deaths on 2 GiB, and none on 3 GiB, so it was not kept. With 300,000 victims no node died, with it or before any of this.
- An outage whose victims come to be summed no longer sees their calls. It lasts until they are apart again, or for its idle hour.
- One callee's rows are read at once, and a window's rows by upstream are not weighed.
