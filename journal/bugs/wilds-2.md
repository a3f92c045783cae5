# wilds-2: when one Istio subset died, every Deployment behind the Service paged

**Found by** a tester, as wilds-2.

**Showed.** Three versions paged, though two served every request.

**Cause.** A sidecar's error was charged to the called address's backends, and to its upstream's too.

**Fix.** An error with no backend is charged once, to those of its upstream's backends that don't serve. See [the rule](../requests.md#an-error-with-no-backend-is-charged-once).

**Test.** `TestAnErrorWithNoBackendIsChargedOnce`.
