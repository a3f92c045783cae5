# hulls-3: leases of addresses that are never used again still filled memory

**Found by** a tester of the fix of [k-4](bug-k-4.md), as hulls-3.

**Showed.** With no probe, a node of 600 MiB died after 1.47 million terms on new IPv6 addresses, or 780,000 claims of routes.

**Cause.** The leader counted only the events beyond one for each address. Claims of routes are never archived, and have no bound.

**Fix.** It counts all events. The nodes then took 2.5 million such terms.

**Cost.** None.

**Left.** Claims of routes, and route events that all differ, of which 570,000 killed such a node. Each is news, so refusing one would [stop finality for good](bug-hulls-2.md).

**Test.** `TestEndedTermsLeaveMemoryThoughNoAddressIsUsedAgain` in `internal/node`. `test/known/zones/memory.py route-claims` and `ports` are expected to fail.
