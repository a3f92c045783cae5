# agents-8: a published port's calls all went to one backend

**Found by** a tester, as agents-8.

**Showed.** 20 calls each to `stable` and `canary` through one port were final as 40 to `stable`, with no notice.

**Cause.** The port's machine stated one change of backend a second, and a call took the backend nearest in time.

**Fix.** It states a mark for each call, and the caller's probe finds its own. The script gives 20 and 20.

**Cost.** See [the mechanism](../published-ports.md#matching-by-connection).

**Test.** `TestEachCallOfOneSecondGoesToItsOwnBackend` in `agent/internal/probe`.
