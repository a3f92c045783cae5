# vouch-16: restored imports were trusted beside a source that gave no `cluster_id`

**Found by** a tester, as vouch-16, in checking the fix of backup-2.

**Showed.** After a restore of a backup with only imports, a source that comes over without `cluster_id` leaves the previous tenant final, with no notice (wrong answer).

**Cause,** from the tester's reading. `core.leases` ends `Deferred` only on `Relist`.

**Fix.** The imports' leases get their rivals at the first request that is not an import's, whatever it says.

**Rejected.** Looking for signs of the old cluster, such as `listed` or an event from before the restore. A restarted sender that has only
new events shows none, and its tenant may have come and gone all the same.

**Cost.** It widens [vouch-18](vouch-18.md): a source that is new ends the trust too, even without `relist`. Importing the files
again before it starts leaves no gap.

**What stays.** A source that began after the backup and never returns leaves no trace, as in [old-1](old-1.md).

**Test.** `TestAnySourceEndsTheTrustInRestoredImports` in `internal/leases/control`.
