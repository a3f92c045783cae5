# What a rejected call was meant for

## The problem

A call that is rejected at a front or a proxy ends there, and the service that it was meant for has no flow. Up to 0.4.1 the hop had no port.
Each question searched raw flows for one, and followed routes again on rows that were already summed over their changes. Four functions did that, each in its own way.

Testers found a bug for each fix: [fronts-11](bugs/fronts-11.md), [fronts-2](bugs/fronts-2.md), [verdicts-10](bugs/verdicts-10.md), and [rulings-3](bugs/rulings-3.md) to [rulings-8](bugs/rulings-8.md).
A blast radius also confirmed a caller of a shared proxy for the backend that the proxy had last had alone. This design closes them all.

## The rule

A front has a role, so its hops keep their port. Collapsing gives each path a target, by the routes and hops of its own window, and history keeps that.
A failure is judged with all its caller's flows that were meant to go the same way. A question only picks rows.

## What is stored, and what is not

The first plan stored every target whole, a refusing proxy's last backend included. Reading the shards showed three cases in which that would seal a wrong answer, so it was not built:

- A shard that was added lately lacks the proxies' hops of the hour before.
- Readiness is never too late, so two replicas could seal different targets for a machine with no role.
- History from before 0.5.0 has no targets, and needs them as much.

So a stored target goes as far as its window shows exactly one way, and says where it stopped. `query/targets.go` lists the candidates from there, for each window, and reads a row in pieces if they changed.
That one function serves idle proxies, shared proxies, ports with several backends, fronts with no role and old files.

## Other choices

| Choice | Instead of | Why |
|---|---|---|
| Sum by caller, target and middleboxes | By caller and target | 500 good calls through a gateway would hide 10 direct ones that are all rejected |
| A row for each place | One row at the target | Programs read `callee` and `front`, and the place is what an engineer looks at first |
| Keep the port of all a front's flows | Only of failed ones | A scan, which is the costly case, fails anyway. One rule for keys leaves the join alone |
| List a shared proxy's failures for each backend, as uncertain | For none | A proxy whose two backends both die would give each an all-clear. The price is a row for a healthy backend, which raises no alert unless the caller is its own |

## A limit: a front with no role

Its hops have no port, and raw flows are gone long before history is. Giving a service the role once it has a route would make owners depend on routes, and so have every late route move flows.
Keeping the port of every failed flow would give each scan of any service a hop for each port.

So such a row has every backend as a candidate, and the front itself. Judging it with all their calls lets a busy port hide a quiet one's outage. Judging it with each alone reads 1% on each of eight ports as 7%.
It is listed by the second test and ongoing by the first, or if it outnumbers the calls that reached a backend which its caller is known to call. Between the two it is inconclusive, and the answer says `target_unknown`.
0.4.1 could tell a scanner from a victim at a machine with no role while it had the raw flows. That is lost, and both are now uncertain.

## Tests

`test/e2e/targets_test.go` generates 16 chains with moving routes, outages and strays. It holds callers, callees, patterns, changes, the whole graph, blast radii, exports and metrics to `recompute`, over three ranges.
A second test plays the same history without the role, and wants every clear failure listed for its true target.

| Program | Result on seed 1 |
|---|---|
| 0.4.1, second test | 13 rows missing from a target's answer, 11 of them with a certain target. It refuses the first test's role |
| Planted: the routes of the window before | 1,039 rows missing or not due |
| Planted: a proxy's last backend of the whole range | 386 |

The test found two mistakes in this design. A pattern's answer did not read the fronts among its own services unless they had failures, so its sums were smaller than the whole graph's. And a quiet caller lost its trouble in a blast radius.

## What testers found

| Wrong guess | What showed | Now |
|---|---|---|
| A window in which a route changes can have none, as for edges | A cutover that was rolled back after 13 s left both backends clean | The routes of any part of it are uncertain candidates |
| Calls that reach a backend are for the port that rejects | 30 good calls a second hid a dead second port | The row is inconclusive |
| A caller has few rows for one target | A node port on 3,000 machines took 13 s a question | Each sum is made once: 0.1 s |
| A proxy's last relay shows whom its callers wanted | One DNS query moved an outage from its backend | It confirms no caller, and earlier backends get a warning. Listing the row for them all would page a backend that the proxy has left |
| An edge is behind any relay that shares a target with it | The fault test saw too many callers behind a relay into a proxy | Its ways must be the row's. A unit test shows that cause; the fault run itself was not replayed |

A proxy that has been idle for over an hour still has no backend. Searching further back has no bound, and is not built (proxies-1).

## Cost

The first answer, in ms, for 2,000 services with a front and a machine each, of which 100 are down. Each is one run on a busy machine.

| Question | 0.4.1 | Its history, read now | With the role |
|---|---|---|---|
| A healthy service | 6 | 9 | 6 |
| One that is down | 42 | 17 | 24 |
| Its blast radius | 26 | 49 | 37 |
| The whole graph | 111 | 63 | 42 |

With 40 services all took 5 to 14 ms. All three gave the same number of ongoing rows. The change to answers removed 1,750 lines and added 1,400, and storing targets added about 200 more. The estimate had been 450.

## Fine points of fronts

Some addresses are translated on the caller's way, as a Kubernetes Service's is. Calls that get through are seen to end at the backend, and those that are rejected at the address's own name. Give such a *front* a lease with the role `front`, and a route for each port. For several backends, send a route to each at one instant. A route's service may be a pattern, such as `node:*`, for a port that many machines open. None of this changes an edge. A route on port 65535 is not followed. It says only that the service's calls are counted under its backend's name, for the warning `counted_elsewhere`. A source that claims a service's route to itself on that port says that the service is its own: routes that only other sources claim for a pattern are then not that service's. If several sources say so, the routes that they claim for one of its ports are only possible while one of them claims none.

A call that fails at a front counts for the backends whose routes stood for its whole window. One that a middlebox refuses counts for the middlebox, and for the service that its route leads to or, at a proxy, that the same port last led to. The middlebox is then the root, unless it is a proxy whose backend has no ready workload. Errors that a log shows with no backend count for their upstream's last backends.

If a middlebox's route names a front, the edge ends at that front. Its caller is a possible caller of the front's backends, and is `behind` the middlebox's relays to them.

Where the target can't be known, the answer warns with `target_unknown`:

| Unknown | The answer |
|---|---|
| A middlebox that leads to several services fails calls that no route explains | Has the warning for each of those services. The outage is the middlebox's |
| A front's port was not kept, its routes changed within the window, or several of its ports lead to one backend | Has an `uncertain` row for each backend, unless its own outage has those failures. Its caller is only possible in a blast radius |

Where a scheduler reports readiness, `unready_since` says since when the callee has had no ready workloads. The [probe](../docs/probe.md) reports calls that are rejected for that reason as failed; other senders may not see them.
