# pagers-5: a refusing proxy that was scraped paged for DNS

**Found by** a tester, as pagers-5.

**Showed.** A proxy refused its callers after its backend died, and looked the backend up. Its refusals were listed for DNS alone, as certain, and paged for it.

**Cause.** A window in which any caller's flows were taken showed the proxy's backends, also a scraper's at another port. And an uncertain row paged for each target to which its caller had an edge, which a lookup in the same window gives it.

**Fix.** While a port refuses, the backends are all those since that port last carried a call. An uncertain row pages for no target that the proxy has reached since the refusals began, with no failure. A first try took only the port with the most refusals. The generated chains showed that it made a shared proxy's row certain.

**Cost.** A proxy with several backends and a port that has always refused is read back to the start of history. A backend that passes its proxy's connection checks, while that refuses calls and has other hops, gets the warning alert and the proxy the page.

**Test.** `TestGeneratedIncidentsAlongChainsAreToldAsTheyHappened` in `test/e2e`, which fails without the fix.
