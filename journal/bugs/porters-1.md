# porters-1: `leasemap leases export` killed every node

**Found by** a tester, as porters-1.

**Showed.** With 3.2 million tenures in its default day, all three nodes of 2 GiB were killed for memory within 19 s.

**Cause.** A page was 40,000 addresses, with all their tenures and all routes. The client asks another node after each second, so all built the same page.

**Fix.** [Pages go by what they hold](../pages-of-leases.md). One may now end among the routes, or amid one address's time.

**Tests.** `TestAPageOfARecordIsBoundedWhateverItsLeasesAre` and `TestNoBoundOnPagesChangesARecord` in `internal/region`.
