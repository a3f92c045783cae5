# vouch-8: a second restore left a job's leases unchecked

**Found by** a tester, as vouch-8, in checking the fix of backup-2, which caused it.

**Showed.** After a backup during the run of a job that never lists, its previous tenant was final, and a lease that it sent again did not count.

**Cause.** `noteUnvouched` took the job for awaited, though it is excused when it ends.

**Fix.** An `Unlisted` source does not count as awaited there.

**Cost.** Its leases are unattributed, with a notice, until it sends them again.

**Test.** `TestABackupDuringAJobsRunLeavesItsLeasesUnvouched` in `internal/leases/control`.
