# claims-1: a static line's take-back ends a next tenant that is reported late (regression)

**Found by** a tester, as claims-1.

**Showed.** B2, B1. Takes a line for an address that a scheduler also hands out, and a late acquire. job leaves; cart's acquire (not until released), dated 0.2 s before job's release, comes 8 s late. Expected `web -> cart`; got `web -> db`, no notice, and it stays so.

**Cause.** rivals.go `heed`/`takeBack` acquires at the vacancy's start, which is after cart's acquire and ends it for good. Fix: take back only once the vacancy is settled, or have the map resolve a line as a fallback under other sources' leases.

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
