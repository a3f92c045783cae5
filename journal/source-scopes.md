# What a lease agent states as its scope

## The problem

A scope must hold every address that a source may lease while it is silent. If it is too narrow, a new workload's flows become final with no owner, and its callee's
answer lacks a caller until a notice comes with the source's return. If it is too wide, other sources' flows are parked for nothing. Kubernetes records each node's pod range, but not the
cluster's, and some plugins ignore those ranges.

## Options, for a pod that is in no node's range

None was measured; the choice is between kinds of failure.

| Option | Why not |
|---|---|
| Its own address | The next pod's is then outside the scope, which is a false all-clear under default settings. 150,000 of them also pass the limit |
| Its /24, or the least prefix over all such pods | A guess at a subnet's bounds |
| Its private block, such as 10.0.0.0/8 | Parks nearly as much as the next, and is still a guess |
| **Every address of its family, until `--scope` gives the bounds** | Never wrong. Without the flag a silence parks all flows, which costs disk and confirmations |

A pod whose node has been deleted is left out of that test, or every scale-down would widen the scope.

The scope is worked out from the book's claims, and not from the last snapshot, so that a revision of an ended tenancy is inside it. The stand-in cluster of the agents' tests
fails any test in which a claim is outside the stated scope.

## A node or a Service that is made in a silence

Its address was outside the scope, so its calls were confirmed as the internet's, on a real API server.

| Option | Verdict |
|---|---|
| Watch ServiceCIDR objects | One more watch and permission, and only for cluster IPs. Nodes, their pod ranges, load balancers and outside endpoints have no such object |
| Doubt any address that has no owner of its own at a flow's time | An address would pass in and out of doubt, and the archive cuts each at one time |
| As the source is passed over, add the gaps between the other sources' scopes to its own | Built, and taken out. They were ordinary prefixes, and with over 200,000 it had every address. But a scope says what a source may lease, and not that nobody else will. A node and a pod that were made in another source's subnet had their calls confirmed as that subnet's |
| Leave out only what other sources hold as it is passed over | Not built. A cloud gives a removed machine's address to the next, so every way that a lease can end would have to widen the scope |
| **Every address, unless `--scope` holds all that the source leases** | Built. It ends that wrong answer, in fewer lines. It was reverted once, because under default settings one silent cluster then parks the whole fleet's flows. It came back since a parked flow is corrected later, and a guessed owner never is |

The price is that a silence parks all flows, until `--scope` holds all that the source leases.

## The simulator

Giving each scheduler its own services would park a share 1/n of the flows. Dealing blocks of addresses to them in turn parks about 2/n, since a flow has two ends, and leaves
no service untouched. The second is the harder case, and needed no change to how flows are made.

## Fine points of scopes and gaps

- A scope stands until it is stated again, and may have 50,000 prefixes.
- An address leaves it once the source's progress passes the request that left it out.
- `scope_unbounded` gives it every address again.
- A scope names no owner. With `"scope_reserved": true`, each prefix of a bounded `scope` is **reserved** for `(unattributed)`, which keeps a name like `internet` off its addresses between tenants. So is another source's range of that very prefix kept off, with no conflict. That lasts from the source's progress as it states the prefix to its progress as it states a scope without it or without `scope_reserved`, or is retired, so retire a source that has ended for good.
- A prefix that the source leases whole, or that lies in one of its `scope_ranges`, is not reserved. The Go client reserves its scope, unless the source has `SharesScope`.
- An event outside the scope widens it. It counts from the cluster's fixed time, with a notice if it is too late.
- A prefix in `scope_ranges` is only ever leased whole, as `0.0.0.0/0` is. It puts no address with a narrower owner in doubt.
- After a restore a source has every address until it states its scope again, since it may have told the old cluster of a wider one. If it stays silent, all flows from the backup on are parked.

| Gap | Time |
|---|---|
| A program restarts without `Resumes` | From its last progress to its listing |
| A restore, or a move to another cluster | What it has [forgotten](../docs/addresses.md#epochs) of the time that the cluster lacks. The scope that it states by the end of its listing must have all that it leased in that time, or be unbounded |
| A listing leaves out over 10,000 acquires | From its last progress to that listing. With fewer, only their own addresses are in doubt |
| `unwatched` or `unreported` | As stated. `in` takes the place of the scope |

Another source's claim that yields `for_good` stays only possible after a gap, since a tenant there would have ended it. Answers have `leases_unwatched`, which names that source, until it ends the claim, or revises it to yield otherwise or to begin later.
