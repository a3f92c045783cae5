# wilds-5: an outage in one Kubernetes cluster was charged to its namesake in another

**Found by** a tester, as wilds-5.

**Showed.** The sound one paged. A later excuse for errors beside served requests hid the page, and not the outage.

**Cause.** All sidecars' upstreams of one name were one.

**Fix.** An error with no backend is charged once, to those of its upstream's backends that don't serve. See [the rule](../requests.md#an-error-with-no-backend-is-charged-once).

**Test.** `TestAnErrorWithNoBackendIsChargedOnce`.
