# disks-6: after the upgrade from 0.4.1, nodes disagreed on who was failing in final windows

**Found by** a tester, as disks-6.

**Showed.** One node listed a caller as failing to reach a service, and two listed nobody.

**Cause.** A replica seals again every minute since its own last snapshot, now with targets. One with a later snapshot kept the files of 0.4.1, which have none.

**Fix.** Control records how far windows had closed at the upgrade, and no replica gives earlier ones targets.

**Cost.** The last minutes before the upgrade have no targets, like all before them. Files that 0.5.0 has sealed in this way stay as they are.

**Test.** `TestWindowsThatClosedBeforeTheUpgradeToTargetsGetNone` in `internal/leases/control`, and `TestNoReplicaSealsTargetsIntoWindowsOfAnEarlierRelease` in `internal/count/shard`.

**What is left** shows in `test/known/gaps/owners.py sealed-targets`, which is expected to fail.
