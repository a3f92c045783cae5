# proxies-1: a refusing proxy's backend had an all-clear

**Found by** a tester, as proxies-1. The refusals that followed DNS, and those at a port for metrics, were found by reading, and shown by a tester as known-answers-1 and known-answers-1b.

**Showed.** An hour after a proxy last relayed, its backend had no failing row and no warning. One DNS query moved the outage to the DNS server. A scraper that was refused at the proxy's own port paged for the backend.

**Cause.** A refused call is never relayed, so its target was taken from the proxy's last hop within an hour.

**Fix.** A refusal may have been meant for any service that the proxy has relayed to since the last window in which it took all of some caller's flows. Shard 0 lists every proxy's backends of all history. A row whose edge was followed by such a proxy's one hop, or whose proxy fails on only some ports, is uncertain, and pages only for the proxy. The fix is from the work that was set aside.

**Tried there and taken back.** Every service that the proxy had ever relayed to. A proxy that had moved from green to blue then paged green for as long as history lasted.

**Cost.** In a fleet with proxies each question about failures reads that list, which is cached. A proxy's second port to one backend, if it alone is refused and has no route, gives the backend's caller only the alert for being hit.

**Test.** `TestAProxysRefusalsAreForItsBackendHoweverLongItHasBeenIdle` and the two after it in `internal/query`, which fail without the fix. `TestEveryViewOfGeneratedChainsHasTheRecomputedVerdicts` no longer skips the pairs behind a proxy that called a front on several ports.
