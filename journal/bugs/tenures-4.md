# tenures-4: an address outside a reserved scope lost its range's name

**Found by** a tester, as tenures-4.

**Showed.** After its release it stayed unattributed.

**Cause.** The fix of [couriers-9](couriers-9.md) also reserved the single addresses by which events had widened a scope.

**Fix.** A single address is reserved only if a statement has it.

**Test.** `TestAnAddressThatOnlyWidensAScopeIsNoPool` in `internal/leases/control`.
