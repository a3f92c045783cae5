# rota-10: a redeploy that the ingress heard of late paged `(unattributed)`

**Found by** a tester, as rota-10.

**Showed.** The page never resolved, since no good request goes to nobody.

**Cause.** Errors at a released address had no owner.

**Fix.** They stay with the backend that last answered there ([couriers-13](couriers-13.md)), whose good requests then end the outage.

**Test.** `TestADeadBackendKeepsItsErrorsUntilAnotherHasItsAddress`.
