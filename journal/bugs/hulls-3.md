# hulls-3: leases of addresses that are never used again still filled memory

**Found by** a tester of the fix of [k-4](k-4.md), as hulls-3.

**Showed.** With no probe, a node of 600 MiB died after 1.47 million terms on new IPv6 addresses, or 780,000 claims of routes.

**Cause.** The leader counted only the events beyond one for each address. Claims of routes are never archived, and have no bound.

**Fix.** It counts all events. The nodes then took 2.5 million such terms.

**Cost.** None.

**That left** claims of routes, and route events that all differ, of which 570,000 killed such a node. They stay for the whole retention, and so does readiness.

**Second attempt.** They have a stated limit, as service names do, and news past it gets 400. The node that takes a request logs its memory with it, and each replica weighs the request as it applies it.
So concurrent requests can't overshoot, a repeat weighs nothing, and the entries of earlier releases have no limit. A source may hold four times what all leave free, so [one does not shut out the next](hulls-2.md). What ends a route is spared, since only that lets it expire.
The two runs were then refused after 130,000 ports and 200,000 claims. No node died, and after a restart new flows became final on all three.

Rejected: 429, which no wait would cure, and which the source that settling waits for must never get. And archiving routes, since collapse must never wait for a disk.

**Cost.** The limit is about a quarter of what killed a node, since the table is built anew as routes expire, and leases need room too. So some input that 0.5.0 kept is refused. A sender that keeps what was refused holds finality until retention is lowered, the nodes have more memory, or it is retired. Going on without its routes would give wrong edges.

**That limit was undone.** A tester showed five hangs, [berths-2](berths-2.md) to [berths-6](berths-6.md), some on input that had fitted before. A refusal of what settling waits for stops the settling that would make room. Only sources that are ahead of it are now refused, and the crash stayed open until [the table kept room](../room-to-end.md).

**Tests.** `TestEndedTermsLeaveMemoryThoughNoAddressIsUsedAgain` in `internal/node`. `test/known/zones/memory.py route-claims` and `ports` are expected to fail.
