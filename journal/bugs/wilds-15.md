# wilds-15: a dead canary's errors moved to the sound service beside it

**Found by** a tester, as wilds-15.

**Showed.** Both paged, and the canary kept only its first 50 errors.

**Cause.** An upstream's errors went to all the backends of its last settled window.

**Fix.** An error with no backend is charged once, to those of its upstream's backends that don't serve. See [the rule](../requests.md#an-error-with-no-backend-is-charged-once).

**Test.** `TestAnErrorWithNoBackendIsChargedOnce`.
