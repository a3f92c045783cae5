# web-1: a dead service whose proxy refused its callers had no victims

**Found by** a tester, as web-1.

**Showed.** `pay`'s page had nothing red while every call to its proxy failed.

**Cause.** A proxy that relays nothing is not followed, so the failing edges ended at the proxy, and no question about `pay` read them.

**Fix.** Failures at a proxy are listed, as at a front, for the service that it led to last before them. A caller that is known to pass through the proxy is confirmed at once. Gateways are left out: their routed calls are followed even when they fail, and the rest may be for any backend.

**Cost.** One more reading for a callee behind a proxy at which some edge stopped. After an hour without a relay, the rows are only on the proxy's own page.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix. `TestThePageNamesTheRightParty` in `internal/serve/web` shows it in a browser.
