# couriers-9: a reserved scope did not reserve a lone address

**Found by** a tester, as couriers-9.

**Showed.** With the scope `10.4.0.7/32`, a call between tenants was final as `internet`'s.

**Cause.** A pool's claim prevails on its own prefix, so one on a single address would have hidden the tenants. Such prefixes were skipped.

**Fix.** From cluster version 9 on they get the claim too. On a single address it counts only while nothing else is sure or possible there. `recompute` does the same.

**Test.** `TestAPoolOfOneAddressHasItOnlyBetweenTenants` in `internal/leases/control`.
