# darns-2: a restart spared the subnets in which only 0.5.0 had seen a source's tenants

**Found by** a tester, as darns-2.

**Showed.** A range had the calls of a tenant that came and went as its program was upgraded. It was in no release.

**Cause.** 0.5.0 recorded no subnets, so the first listing gave them all.

**Fix.** Those of the source's acquires in memory are added at that listing.

**Cost.** One pass over the events in memory for each restart. A subnet whose leases 0.5.0 had all archived counts as new.

**Test.** `TestARestartTakesTheRangeAroundTenantsThatArePrefixesOrOfAnEarlierRelease` in `internal/leases/control`.
