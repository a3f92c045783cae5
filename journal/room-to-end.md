# The table keeps room to end all that it holds

## The problem

Valid input killed nodes with 600 MiB in three ways: a flood of leases that settling waited for ([k-4](bugs/k-4.md)), ever new routes
([hulls-3](bugs/hulls-3.md)), and the end of a large source ([berths-1](bugs/berths-1.md)). The last was in the log, so it killed them again at each start.
An earlier limit answered 400, and was undone for five hangs.

## The rule

News is refused with 429 if the table could no longer end all that it holds within 70% of a node's memory for data. Progress and repeats are
still taken. A refusal ends as settling frees memory, or else with more memory or a retirement, and a warning says so.

| Hang of the earlier limit | Now |
|---|---|
| [berths-2](bugs/berths-2.md): retries paused inferred progress | It is inferred up to the refused events. Pausing nothing, as was tried then, lets a heartbeat make them too late |
| [berths-4](bugs/berths-4.md): a port's several routes were not thinned | Instants with the same copies are |
| [berths-5](bugs/berths-5.md): a cut freed nothing, and was not repeated | It is, at the same horizon |
| [berths-3](bugs/berths-3.md), [berths-6](bugs/berths-6.md): an import or a listing does not fit | It waits for more memory |

Those three fixes had not been committed, so they were written again. Each has a test that fails without it.

## Ending a source

One record that the resolver reads, like a range tombstone, was the plan, and was at first not built. Some 30 readers go through the events directly.
What a listing or a restore ends depends on the listing and on other sources' copies, so one record covers only a retirement's claims.
And each flow log needs a change for every address anyway. So the entry still makes a record for each lease, the same ones as before.

Each step below was run on three nodes with 600 MiB and 700,000 claims, once, on a very busy machine.

| Step | Result |
|---|---|
| Release 0.5.1 | All die in the entry, and again at each start |
| No list of the new records; text in pages, so growth copies none | The entry is applied. Two nodes die within seconds |
| An ending revision borrows its labels; changes are streamed to the joiner | A node that leads two flow logs dies in their lists of changes, at 96 bytes each |
| 80 bytes for a change | A node that leads three dies. Undone |
| One log of a node at a time takes in that many changes | All start, and die as they must archive. Cuts were limited to 5% of memory, which was a wrong guess: a cut copies what stays |
| A cut takes up to 80%, and compresses it | The data that killed 0.5.1 starts in 28 s, is archived, and 200,000 more claims are taken |

With no limit on memory, retiring 700,000 claims took a node's peak from 972 to 601 MiB, and its heap afterwards from 365 to 285 MiB.
Counting the records before making them took its CPU from 3.4 to 5.0 s. With no search for conflicts at addresses that have one source,
and on a quieter machine, it was 3.4 s, with a peak of 662 MiB. On 600 MiB, a listing that left out all of 390,000 claims, and then a retirement, killed no node.

## What it costs

| With 600 MiB | Refused after | Died after |
|---|---|---|
| Claims with Kubernetes' labels | 390,000 | 700,000, when retired |
| `until_released` leases | 740,000 | 1.1 million, when retired |
| Routes on new ports | 170,000 | 570,000 |
| Claims of routes | 320,000 | 780,000 |
| 4 million handovers at full speed | All are taken | 1.5 million |

So some input waits that 0.5.1 held for as long as nothing ended it. A claim is counted three times, since a listing that leaves it out adds two records.

## A retirement's claims end with one record

Retiring a source now stores a tombstone: its source, position, progress and fixed time. Nearly all readers get an address's records from one function, which adds the revision that the tombstone stands for.
The rest are the newest revision of a claim, the list of changes and the cut. The cut stores that revision in the archive with the one that it follows, so files are as before.

| Retiring 1,000,000 claims, once each, at a load average of 60 on 32 cores | A revision for each | Tombstone |
|---|---|---|
| Longest wait of another source | 7.4 s | 1.6 s |
| The command | Outcome unknown | Succeeds |
| A follower's CPU, with its flow logs' changes | 7.7 s | 3.1 s |
| A node's peak, before and after | 686 and 834 MiB | 653 and 653 MiB |

The entry still reads each claim, and stores nothing. Its outcome decides a notice and `retired_at`, and roles and conflicts are derived from the claims. A guess at the outcome would give needless notices.
Looking for conflicts once for each claim was quadratic on a busy address, which `TestTheWorkOfARequestGrowsNoFasterThanItsRecords` caught. It is now once for each address.
`TestATombstoneGivesWhatARevisionOfEachClaimWould` compares the two forms, and the older generated tests compare it with `recompute`.

These still store a record for each lease: a listing, a retirement's plain and `until_released` leases, and a second retirement before the first one's claims are archived.
A listing's tombstone would have to keep all that was listed, and stand for a second claim, for the unknown end, that later requests revise. An event's end depends on other sources' copies.

## After a restore, and names

A listing that left out 740,000 `until_released` leases killed all three nodes (berths-7). Each got a release, which was weighed, and a claim for its unknown end, which was not.
Both were first gathered in lists of whole records. Those claims are now streamed from a list of 4-byte refs, and weighed. The script passed three times, and killed a node in three other runs.
Its live heap reached 304 MB on a node that led no flow log, and 450 MB on the one that died, in a flow log's list of changes: one for each release, and one for each claim.
So a listing that leaves out over 10,000 acquires now opens one gap in its source's scope, in place of those claims. That takes more from ranges, for that time only. The weight stays, for the changes. In three runs the live heap then reached 187 MB.
The price is that a plain lease needs as much room as an `until_released` one, and both a little more than before.

The same story with 560,000 claims that have no labels reached 415 MB, on nodes with 384 MiB for data, though none died. A claim's end now weighs at least its two revisions and a flow log's changes.

Services' names stay for the retention, and 3.1 million of them killed a node (names-1). They now count in the lasting share of the source that brought them.
A name weighs what its page, its two indexes and its hour take. A first guess of 60 bytes beside the text refused the 8,000 short names of `TestLeasesLeaveMemoryWhileNoProbeReports`.
Names are held to that share by themselves: counted with its routes, a source whose retirement had put it just over could lease to no new service for the whole retention.
One limit on all names was tried first. It let a flood shut out every other source's new services for the whole retention.

## Left

- A listing's end and a cut have since been made to [take turns](turns.md).
- A table that an earlier release filled far beyond the limit may still need more memory to be ended.
- No room is kept for ending a route's claim that already has an end. The lists that a listing or a restore keeps are not weighed.
- A node with less memory than the one that takes a request is not protected.

## Fine points of room for leases

| Record | Bytes | In memory until |
|---|---|---|
| An acquire, a release or a revision of a claim | 120, plus its workload's name and labels | Its lease has ended and that has settled |
| A port's routes, said again together and in time | 250 | It has settled. A source's first and last stay |
| Any other route event; a revision of a route's claim; each port that a source names | 250; 450; 450 | It has ended, and left retention |
| `ready` or `unready` | 70 | The same |
| A service's name, which counts only for the need below | 24, plus twice its length | It has been [freed](freeing-names.md#fine-points-of-names-and-readiness) |

Settled records stay a few minutes longer while there is room, and repeated routes until they take 4%. The shares are of the memory for data of the node that gets the request, so give all nodes the same.

| With a request's news, they would take over | Then |
|---|---|
| 25% | A source that is 10 minutes ahead of settling gets 429. So do other sources' leases in the [scope](../docs/scopes.md) of one that is passed over, and their route events once repeats take 4% |
| 30% | All that has settled is archived at once. A source gets 429 while its progress is past the next window to settle. |

With 4 GiB, 30% is about 6 million lease events. Heartbeats and requests that only repeat what the cluster has are always taken.

The cluster also keeps room to end all that it holds, as a retirement or a listing may. The table's *need* counts a lease or a claim that
holds three to five times, and routes and readiness one and a half times. A request gets 429, even if settling waits for it, when:

- it would take the need past 60% and its source is ahead of settling; or
- it would leave less below 70% than it takes; or
- it has new routes, readiness or names, and its source's would take over three times what is left below 70%.

With 4 GiB that is room for about 2.7 million claims that hold, or 1.4 million ports. A refusal ends by itself once settling frees memory. If one lasts,
answers and `leasemap status` warn with `lease_memory_full`, and name the source. Give the nodes more memory, or retire the source that has filled it.
A retired source's routes and names stay for the retention, so lower `retention` to free those. A listing or an import must fit whole, since nothing settles until its end. Other sources' events that wait for it don't count against it.
The Go client and the agents keep what was refused and state no progress past it, so windows stay provisional until it fits or the source is retired.
