# What one region can't tell alone

## The problem

Five wrong or weak answers had one cause: a region decided from its own facts what depends on another's. Runs in which regions differed showed them. Only the options in bold were built, so the others have no numbers.

## A reserved range and another region's lease

East's lease of one address named it even inside a range that west had reserved, since a search goes from the narrowest lease out.

| Option | Verdict |
|---|---|
| The follower claims each address that east has leased there | A window can settle between east's lease and the follower's next round |
| Control derives those claims as it applies an entry | Listings, retirement and restores would each need a rule for them |
| The join looks at the ranges around every address | It costs every flow |
| **The table reads a local lease as vacant while the narrowest copy around it is a reservation** | A change of such a range is also listed as a change of the local leases inside it, so the join did not change |

That listing passes once over the events in memory, for each batch of changes that has such a range. A cluster with no copies reads one flag.

## Where an edge through a middlebox ends

A route names a service and no region, so its edges were shown in the middlebox's. In a drain that says that calls still end in east when they have all moved.

| Option | Verdict |
|---|---|
| Go by where the backend is leased | A drained service is still leased in both |
| Copy gateways' hops to every shard, and decide in each window | One gateway has 40% of all flows, and a caller's region never has another's relays |
| Always say `unknown` | It throws away what the relays show |
| **Go by the last middlebox's relays in the range, after the merge** | One region if they agree, and otherwise `unknown`. The second round already read those relays |

The price is that one relay to another region makes the whole range `unknown`. Nothing shows whose call that was. A shorter range or an access log gives more.

The same rule let a proxy be followed to one name in several regions. Its path takes one of the ids, and the relays say where it ended. Middleboxes of one name stay apart, since their routes differ.

Regions pick edges by where they were followed to, so under `callee_region` a second round finds those that arrive. At first only the list of edges had that round, and not for `unknown`.
A comparison now makes it for each of its ranges. For a series the asker names the arriving edges, and each region adds theirs. Dropping the filter for the series would have been simpler, but a pair can end in several regions.
An arriving edge has no latest rate, where it had one of zero.

## A route to another region's middlebox

In a drain, east's gateway is routed to west's. In east's table that name was a plain service with no lease, so the edges ended there, and the backends' callers were not even possible.

| Option | Verdict |
|---|---|
| Let a route name a region | Every scheduler would have to know of regions |
| Follow each window's relays | A gateway's hops are not in every shard, and the caller's region may not have them |
| **A route leads to its backend's copy, if just one region has that as a middlebox** | Roles are facts of the table, so a window and its recomputation agree |
| **Otherwise, relays that went to another region's namesake make the route's callers possible there** | They come with the stops, and cost a further round only if there are any |

## One region's answer

`region=west` said that nobody called a service, though west's callers reached it through east's gateway. Asking east for its relays would make the filter useless in a cut, which is what it is for.
So an answer with no edge warns, and so does one from a region whose calls stop at a middlebox in another that has the callee. Listing all those callers as possible would put them on most answers.

## Other regions' probes

A node left other regions' addresses out of a probe's check, so a wrong `--probed` doubled calls in silence.

| Option | Verdict |
|---|---|
| Give a notice whenever a probe counts a caller in another region's ranges | It is false for a machine that truly has no probe |
| Copy every region's table of probes to every node | About 100,000 descriptions for each node and round |
| **The node asks the address's region as it answers the probe** | One request for each region and query, and no state |

In a cut the probe keeps the calls that it has counted, and asks again with no hold on its progress. Their windows can't become final meanwhile, since the region's leases are awaited.
It does not keep the calls that it left to others: a pod's range is forgotten soon after the pod, so a late check would blame a sound fleet. Their witnesses remain.

## A published port in another region

The call is counted as far as the machine, and the machine's probe witnesses the rest. That witness raised `uncounted_calls`, which tells the reader to look for a missing probe. Dropping the warning for all witnesses between regions would
hide a region with no probes. It is now dropped only if the caller has counted flows into that region, which costs a read in the second round when there is such a witness.

## Fine points of an answer across regions

A route may lead to another region's middlebox, as in a drain. Its edges go on by that one's routes, and their callers are victims of the outages of its relays. A proxy with no route is followed only in its own region. Other regions' callers are then possible at its backends, which warn with `target_unknown` if their calls fail at it. So do the backends of any middlebox whose errors only a caller's sidecar has logged.

An end that is in no region's ranges, and that no lease names, is in the region `unknown`. So is the far end of an edge whose middlebox relays to several regions. A window is final only when it is final in every region. A region whose probes have all ended closes windows as far as the other regions' flows go.

A copy goes on where it stopped, after a cut or the loss of a node. All leases are listed only when regions are joined, when either is restored, and when ranges change.

If one of a region's lease sources is silent, the other regions park only the calls to and from that source's [scope](../docs/scopes.md), and those through that region's middleboxes.
