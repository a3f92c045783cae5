# pagers-2 and others: regressions from the fixes of verdicts

**Found by** a tester of those fixes. None was released.

| Id | Showed | Cause | Fix | Test |
|---|---|---|---|---|
| pagers-2 | Health checks of an idle route paged | One caller's relays vouched for another's calls | The callers that go on must have made a third of the calls. The rule leaves out nodes | `TestHealthChecksOfAnIdleRouteHitNobody` |
| pagers-3 | A gateway's probe ended, and its backend paged | See [oncall-1](oncall-1.md) | Only a warning | Named there |
| pagers-4 | A scrape of a proxy silenced its backend's page | Any healthy port put the failing ones in doubt | Only ports with under half of its flows are | `TestNoOutageIsLostAmongTheOtherPortsOfAMiddlebox` |
| pagers-5 | A scraped proxy's dead backend lost its warning | A scrape counts as a call that was carried | The warning is back. **The refusals are still listed for whatever the proxy called since** | `TestAProxysRefusalsAreForWhatItHasRelayedToSinceItLastCarriedACall` |
| pagers-8 | An outage at one port erased an earlier one at another | A relay had one row | Those ports have a second | `TestNoOutageIsLostAmongTheOtherPortsOfAMiddlebox` |
| pagers-9 | A blip of 60 s paged after it was over | The series that was kept counted towards the alert's wait | It is kept only for a spell of 2 minutes | `TestAnOutageKeepsItsSeriesUntilItsCallersSilenceIsFinal` |
| pagers-10 | A healthy fleet got 429 | Each edge to a front was charged for all its backends | Callers share the list, which has only what the question needs | `TestHealthyEdgesToAFrontWithManyBackendsFitInLittleMemory` |

**Cost.** Past a front with over eight backends, a deeper blast radius has the gateway's callers only as that gateway's possible ones, unless its relays fail.
