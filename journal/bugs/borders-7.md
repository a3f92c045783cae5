# borders-7: a dead proxy's healthy backend in another region got its page

**Found by** a tester, as borders-7.

**Showed.** The backend was called unready, and the proxy was its victim.

**Cause.** The route names the proxy's own region's id for the backend, and that id holds no address.

**Fix.** A name that has never been leased in a region lacks an address only if its namesakes do too. One that has moved away from there still counts as gone ([lamps-8](lamps-8.md)). That alone gave the proxy the page of a far backend that was not ready, since readiness is not copied. So before ranking, the regions are asked about the readiness of each refused service. That is one more round, from cluster version 9 on, while there is such a record.

**Test.** `TestAProxyThatRefusesPagesUnlessItsBackendInAnotherRegionIsNotReady` in `test/e2e`.
