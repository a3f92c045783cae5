# operator-6: giving up an import of 0.4.1 left no notice

**Found by** a tester, as operator-6.

**Showed.** An import was cut off among its leases, and abandoned after the upgrade. A previous tenant was final, with no warning.

**Cause.** That release held the watermarks with ordinary sources, whose retirement marks nothing.

**Fix.** Retiring such a lease source while it holds puts `lease_too_late` on all windows since. `imports abandon` puts `flows_lost` on them for each of its flow holds.

**Cost.** The file's last flow is not known, so `flows_lost` reaches to the present.

**Test.** `TestGivingUpTheImportOfAnEarlierReleaseLeavesANotice` in `internal/leases/control`, and `TestAbandoningAFlowHoldOfAnEarlierReleaseMarksItsWindows` in `internal/tools/importer`.
