# bugles-11: a source that came back from a retirement lost its single addresses to a range

**Found by** a tester, as bugles-11.

**Showed.** Eight minutes after the retirement, calls to its empty reserved address were `internet`'s.

**Cause.** The fix of [tenures-4](tenures-4.md) took a former claim in memory for proof that the address had been stated, and that claim had been archived.

**Fix.** The scope itself records which single addresses only an event has added, from cluster version 9 on.

**Test.** `TestAfterARetirementJustTheStatedAddressesAreReservedAgain` in `internal/leases/control`.
