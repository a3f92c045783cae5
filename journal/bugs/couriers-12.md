# couriers-12: if a proxy had no lease, `(unattributed)` paged beside the dead service

**Found by** a tester, as couriers-12.

**Showed.** The service's edge had none of 600 errors.

**Cause.** Errors were moved only from a service with a middlebox's role.

**Fix.** An error with no backend is charged once, to those of its upstream's backends that don't serve. See [the rule](../requests.md#an-error-with-no-backend-is-charged-once).

**Test.** `TestAnErrorWithNoBackendIsChargedOnce`.
