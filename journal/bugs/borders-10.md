# borders-10: a region gave no backends for a virtual IP

**Found by** a tester, as borders-10.

**Showed.** `backends` was absent, and a scrape of the virtual IP lacked its backend.

**Cause.** They were read from the fleet's directory, which has no routes.

**Fix.** Each share gives them.

**Test.** `TestARegionGivesTheBackendsOfAVirtualIP` in `test/e2e`.
