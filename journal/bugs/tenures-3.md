# tenures-3: single addresses that were stated before finalizing were not reserved

**Found by** a tester, as tenures-3.

**Showed.** After the upgrade, calls to such an address between tenants were a range's.

**Cause.** Release 0.6.0 reserves no single address, and pools were only looked at when a scope was stated.

**Fix.** A source's first request after finalizing reserves them. The state of 0.6.0 does not say which of them only an event had added. Those are then nobody's between tenants, until the scope is next stated, which is better than a wrong owner.

**Test.** `TestSingleAddressesThatWereStatedBeforeAnUpgradeAreReservedAfterIt` in `internal/leases/control`, and `test/known/wakes/lone-across-finalizing.py`.
