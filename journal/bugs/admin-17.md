# admin-17: a proxy that had once been a gateway lost its refusals

**Found by** a tester, as admin-17.

**Showed.** Its backend had no failing row.

**Cause.** The role came from the lease table, in which gateway wins for good.

**Fix.** For a service that has had both roles, its latest hops decide. A first attempt read only the range's hops, and lost a second proxy that had none there; the hour before counts too.

**Cost.** One more reading for such a service.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.
