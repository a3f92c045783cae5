# tenants-9: many claims on one port took quadratic memory

**Found by** a tester, as tenants-9.

**Showed.** One request with 12,000 route claims on one port took 1.7 GiB on each node, and 17 s.

**Cause.** Each span of a port had a sorted copy of all the routes that may stand in it.

**Fix.** A span has only the routes that came or went, and the whole set once those outnumber it. Reading a window follows the changes, so it is no longer quadratic either. A limit on a port's backends was rejected, since logs that have such entries must replay.

**Cost.** A read rebuilds the set from at most as many changes as it has routes.

**Test.** `TestTheWorkOfARequestGrowsNoFasterThanItsRecords` in `internal/leases/control`.
