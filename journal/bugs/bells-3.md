# bells-3: healthy pools pushed a stopped relay out of wide answers

**Found by** a tester, as bells-3.

**Showed.** Beside 120 pools, only the dead service's own answer had its outage.

**Cause.** An answer judges 64 times at which relays fell silent, and took the newest. Each pool has one.

**Fix.** Those of services that are gone come first, and then those of the steadiest relays.

**Left.** Busy pools can still come before a quiet relay to a service that keeps its leases. Judging all would take three readings for each.

**Cost.** None.

**Test.** `TestManyPoolsHideNoStoppedRelay` in `test/e2e`, which fails without the fix.
