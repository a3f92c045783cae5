# crews-9: the runbook's `hold` did not hold if the backup had it

**Found by** a tester, as crews-9.

**Showed.** The windows that the backup had settled closed as the pause ended, and a spool's batch for them was late.

**Cause.** A restore makes a declared source stale, and stale sources did not hold those windows, for the sake of those that had stopped and come back.

**Fix.** One that has never had any progress holds them.

**Cost.** None.

**Test.** `TestASourceThatWasOnlyDeclaredAtABackupHoldsItsSettledWindows` in `internal/leases/control`.
