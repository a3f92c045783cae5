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
| 810, and all of it fails, just within the bound | **10**, and 0 since victims are packed | 35 s | 774 MiB |

## Victims

The last row's 656,000 victims were copied for each window that is not final, at 430 bytes each, and a victim of a long outage had 120 cells of 80 bytes on top. The bound can't be much lower, since 300,000 paths that all fail must keep their names.

| Choice | Result |
|---|---|
| Keep only the newest states of such a chain | By itself, 3 deaths on 2 GiB. It is kept for states that add over 8 MiB each |
| Share cells between states, in arrays that only grow | Not built. Each pass over a changed window forks them, and a step would still walk 120 cells |
| **Pack states with outages like the rest, with a byte for a cell that repeats the last** | A victim takes about 80 bytes at rest, and an idle one's bytes are shared. Relays stay whole, as their cells name every caller |
| **A budget of cells** | A detector's members share 120,000, with 16 each at least. Where nearly all calls fail, old cells can date nothing, so those who fail wholly keep 16 |
| **4 cells where thousands fail wholly** | With 16, five dead services with 9,000 callers took 0.8 GiB and paged, but had not worked off a backlog after 150 s. With 4 they had |
| Give such a chain the lanes of large windows | 0 of 72 scrapes were fresh, against 8 without, both with 16 cells. The backlog's pass got few turns |

No cell of an outage's stretch is folded, so severity does not change. An outage of up to 1,000 victims in which some calls get through keeps all its cells.

With no deaths left, a plain outage beside that mesh still did not page. A view of 656,000 victims is over a frame, so no follower could copy it, and `takesPage` summed a cause's victims once for each effect, which was over 5 s a scrape. Now the outages that go on name 320,000 victims, by the same classes as a window, and so do those that end in one step.

## Names

- An outage keeps 10,000 members that have been idle for an hour, and 10,000 victims that left so long ago. Older ones are one victim, `(others)`. A member whose weight the outage needs is never summed, or callers that gave up would lose their page to a stray. So no more stay than its stretch has calls.
- Beyond 50,000 services, the idlest that hold no address are forgotten, and beyond 250,000 any idle ones. By age alone, a stream of jobs would displace the open ports of a service that is called once a week.

## Saying so

A service records the windows in which its callers were summed, and answers about it and that time warn with `unjudged`. One list for all services was simpler, but a standing mesh would then put a notice on every answer. A sum makes no answer stale, or no page could ever resolve beside one.

A panic in one service's step leaves that service as it was, so its page stands, and is recorded in the same way. That does make the list of outages stale, and `status` names the service. Starting it anew at once would forget its open ports, and its outage would then only warn. That is done after an hour.

## The scrape

It has a gate of its own, takes its age from the judge's view and not from the shards, and describes one victim of each outage. It still reads a shard for a failed relay, and gives up on that after 1 s. A region gets 1.5 s, or 14 s in a question, and is then asked no more. One deadline for the whole scrape would have left no time for the healthy regions' second round.

An outage that is older than the range brought all its service's records along. Now it brings those that began within 45 minutes of it, and all that a chain of joins leads to. That is exact in one region. A chain that alternates between regions for over 45 minutes may be cut.

## Ten times the size

`go test ./internal/outage/observe -run xx -bench Hostile -benchtime 20x -count 3 -cpu 1` builds one final window, steps it and reports its outages. These are the worst of three, on a busy machine.

| Shape | Sizes | CPU, in ms | The book, in MB |
|---|---|---|---|
| A mesh, by its pairs | 40,000, 400,000 and 4 million | 32, 322 and 367, since the last is summed | 1.4, 14.6 and 0.3 |
| A standing failure, by its callers | 600, 6,000 and 60,000 | 8, 53 and **726** | 0.1, 0.5 and 5.1 |
| Endless names, by their number | 600, 6,000 and 60,000 | 0.4, 4 and **59** | 0.07, 0.7 and 7.5 |

The last step of two shapes costs 14 and 15 times as much, and not 10. The 60,000 callers are over what a step's pooled memory keeps, so it allocates 19 times as much. The names' cause was not sought. Those all hold an address, so none is forgotten yet.

## What is left

- A step unpacks a service even if its victims are idle. Beside the mesh of 810 that failed, pages come in 35 s, but most scrapes were stale on a busy machine.
- An outage whose victims come to be summed [goes on in the sum](bugs/sluices-2.md) only if that shows it. Otherwise it lasts until they are apart again, or for its idle hour.
- One callee's rows are read at once, and a window's rows by upstream are not weighed. Bounding those needs a shard that sums, which is a new question on the wire.
- The scrape that pages has no series for a service that is summed.
- A question about a month still compares each victim with each outage of its caller, though only by their times.
