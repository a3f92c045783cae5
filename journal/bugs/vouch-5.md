# vouch-5: a renewed term did not come back after a restore

**Found by** a tester, as vouch-5, in checking the fix of backup-2.

**Showed.** After a restore, a renewed term that was unsettled in the backup does not come back when its files are imported again (unattributed).

**Cause,** from the tester's reading. Rivals hide the stand-in from `findRenewalsOf`, so its acquire is never sent again.

**Fix.** An acquire that is sent again also vouches for the two that an import had sent in its place: the stand-in's at that instant, and
the workload's own a nanosecond later.

**Rejected.** Letting the importer renew wherever it sees `two_claims`. It can't tell a rival from a true tie, which a new acquire would decide.

**What stays.** A renewal that `--hubble-leases` made in the middle of a row has another time than the row, and is not covered.

**Test.** `TestARowThatIsSentAgainVouchesForItsRenewal` in `internal/leases/control`.
