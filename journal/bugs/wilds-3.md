# wilds-3: an outage counted a sidecar's own errors twice

**Found by** a tester, as wilds-3.

**Showed.** 214 errors were 428, so 3.6% paged.

**Cause.** Both the called address and the upstream were charged, and they were one service.

**Fix.** An error with no backend is charged once, to those of its upstream's backends that don't serve. See [the rule](../requests.md#an-error-with-no-backend-is-charged-once).

**Test.** `TestAnErrorWithNoBackendIsChargedOnce`.
