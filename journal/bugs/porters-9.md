# porters-9: scopes were in no bound on memory

**Found by** a tester, as porters-9.

**Showed.** 135 sources with 50,000 prefixes each killed nodes of 1 GiB.

**Cause.** The room for leases counted no scope.

**Fix.** From cluster version 9 on, stated scopes have 5% of the memory for data. One source's may take three times what is left of that, so small ones still get in. Beyond it the scopes of retired sources are forgotten, and then a request that adds to its scope gets 429.

**Cost.** A retired source whose scope was forgotten has every address, and reserves none, until it states one again.

**Test.** `TestAFloodOfScopesIsRefusedUntilTheirSourcesAreRetired` in `internal/leases/control`.
