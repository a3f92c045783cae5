# moors-9: a retired program's renewal ends another source's acquire that comes after it

**Found by** a tester, as moors-9.

**Showed.** The program listed a lease that the other source had taken over before the backup's time. That acquire was sent only afterwards, and the previous tenant had the address for good.

**Cause.** The renewal of [listings-2](bug-listings-2.md) is turned down only for what the cluster already has.

**Fix.** None. The renewal would have to rank by its lease's first time, and an event has only one. That fix stays, since without it all the program's plain leases are lost in the same history.

**Cost.** None.

**Test.** `test/known/gaps/owners.py renewed-first`, which is expected to fail.
