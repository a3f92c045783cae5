# darns-1: a restart put nothing in doubt if the program's tenants were prefixes

**Found by** a tester, as darns-1.

**Showed.** A range had the calls of a /28 that came and went unsent. It was in no release.

**Cause.** The subnets of [moors-7](moors-7.md)'s fix came only from single addresses.

**Fix.** A range counts too, if it is narrower than a /16 or a /48.

**Cost.** A program's restart also takes such ranges that it has leased itself.

**Test.** `TestARestartTakesTheRangeAroundTenantsThatArePrefixesOrOfAnEarlierRelease` in `internal/leases/control`.
