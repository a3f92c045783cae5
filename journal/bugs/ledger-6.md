# ledger-6: late calls that a front rejected left no trace at its backend

**Found by** a tester, as ledger-6.

**Showed.** The backend had no callers and no warning.

**Cause.** The fronts were read, and their late rows dropped.

**Fix.** They are followed to their targets as witnesses are.

**Cost.** None.

**Test.** `TestLateCallsThatAFrontRejectedAreNamedAtItsBackend` in `internal/query`, which fails without the fix.
