# backup-2: a source that had ended at the backup listed in vain

**Found by** a tester, as backup-2.

**Showed.** A sender sent `last`, the backup was taken, and it came back and released a lease. After the restore its listing left the lease out, and the previous tenant became final.

**Cause.** Only sources at work were made stale, and a listing counts only for a stale one.

**Fix.** A restore marks each stopped source as `Unlisted`. Its next request makes it stale, so it gets `must_list` and its listing ends what it leaves out. It may instead end again with `last`: a job that never lists would otherwise hold settling for ever.

**Warned of.** A lease from an import still holds if a live source's tenant came and went at its address in the time that the restore lost. No rule can end just that lease: the restored cluster gets the same backup and the same requests whether or not the tenant existed. Ending them all would take every imported machine's name at each restore. So a restore notes the leases of the sources that had stopped, and answers that name one of their services warn with `restored`, until those leases are sent again or end. The warning goes by service, so it may be needless. Routes are not followed in this way.

**Cost.** Settling waits for a returned source until it lists or ends.

**Test.** `TestSourceThatHadStoppedAtTheBackupListsWhenItIsBack` in `internal/leases/control`. For the warning, `TestAStoppedSourcesLeasesAreUnvouchedUntilTheyAreSentAgainOrEnd` there, and `TestAnswersWarnOfLeasesThatNobodyHasSentSinceARestore` in `internal/query`.
