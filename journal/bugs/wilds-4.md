# wilds-4: a route to another service paged the one that was named too

**Found by** a tester, as wilds-4.

**Showed.** The sound service paged and had the edge's 600 errors.

**Cause.** Only a middlebox's errors were moved to their upstream.

**Fix.** An error with no backend is charged once, to those of its upstream's backends that don't serve. See [the rule](../requests.md#an-error-with-no-backend-is-charged-once).

**Test.** `TestAnErrorWithNoBackendIsChargedOnce`.
