# restore-range: after a restore, a range got the flows of a tenant that was lost

**Found by** a reading of the known issues, as restore-range.

**Showed.** A tenant came and went between a backup and its restore. Its flows were final under the name of a range that covers its address.

**Cause.** A listing says what holds now, and the restore took the absence of a lease for its absence at the time.

**Fix.** From a stale source's progress until it has listed, each range gets a claim that is only possible, and `restored` reaches that far. A listing that states no new progress will send the lost time again, and is spared. This came from the work that was set aside.

**Cost.** Flows of ranges in that time are unattributed, also where no tenant was lost.

**Test.** `TestNoRangeOwnsTheTimeWhoseTenantsARestoreHasLost` and `TestTimeThatARestoreTakesFromRangesHasItsNotice` in `internal/leases/control`.
