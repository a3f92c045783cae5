# davits-2: refusals at an idle proxy's metrics port paged for its backend

**Found by** a tester of the fix for [oncall-24](oncall-24.md), which caused it. It was in no release.

**Showed.** One of three replicas refused its scrapes, and the healthy backend had an ongoing row in 12 answers of 12.

**Cause.** Scrapes were most of the proxy's flows, so their port passed for one that it forwards.

**Fix.** The failing callers' good calls must also have come with relays, over nine times in ten.

**Left.** With one real call a minute, the scraper's refusals are on an edge to the backend. That was ongoing in 6 answers of 12, as before the fix for oncall-24 ([oncall-9](oncall-9.md)).

**Cost.** One more reading, and oncall-24 stays open for a proxy that pools its connections.

**Test.** `TestAProxysBusyOwnPortNeitherPagesForItsBackendNorHidesAVictim` in `test/e2e`, which fails without the fix.
