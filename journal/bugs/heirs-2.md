# heirs-2: a static line that ended after the lost time got a lost tenant's calls

**Found by** a tester, as heirs-2, in the fix of [shifts-2](shifts-2.md).

**Showed.** A line was removed in the outage, and its source listed before the scheduler.

**Cause.** Its newest revision counted only from its end, and so was passed over.

**Fix.** A claim is put in doubt by its sure time alone. That costs nothing more.

**Test.** `TestALineThatEndsAfterTheLostTimeOwnsNoneOfIt` in `internal/leases/control`.
