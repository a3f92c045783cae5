# core-12: a probe whose clock was older than all history held finality for ever

**Found by** a tester, as core-12.

**Showed.** Its heartbeats advanced each second, so it was never silent, and they revived it when it was retired.

**Cause.** A statement from before all history counted as an advance.

**Fix.** The node stores every such statement as the least one. It holds windows as before, but never advances.

**Cost.** A sender whose backlog begins before all history has `silence` to get through that part.

**Test.** `TestTimesFromBeforeAllHistoryNeitherHoldNorMarkIt` in `test/e2e`, which fails without the fix.
