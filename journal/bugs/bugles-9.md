# bugles-9: an address that had left a scope was reserved again after a retirement

**Found by** a tester, as bugles-9.

**Showed.** The range around it lost its calls.

**Cause.** As in [bugles-11](bugles-11.md): the former claim was still in memory.

**Fix.** That one's.

**Test.** `TestAfterARetirementJustTheStatedAddressesAreReservedAgain` in `internal/leases/control`.
