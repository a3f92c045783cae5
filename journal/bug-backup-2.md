# backup-2: a source that had ended at the backup listed in vain

**Found by** a tester, as backup-2.

**Showed.** A sender sent `last`, the backup was taken, and it came back and released a lease. After the restore its listing left the lease out, and the previous tenant became final.

**Cause.** Only sources at work were made stale, and a listing counts only for a stale one.

**Fix.** A restore marks each stopped source as `Unlisted`. Its next request makes it stale, so it gets `must_list` and its listing ends what it leaves out. It may instead end again with `last`: a job that never lists would otherwise hold settling for ever.

**Not fixed.** A lease from an import still holds if a live source's tenant came and went at its address in the time that the restore lost. Nothing in the restored cluster tells that lease from the import's others. Ending them all was rejected: every imported machine and gateway would lose its name at each restore, and backup-16 requires that an imported gateway keep it.

**Cost.** Settling waits for a returned source until it lists or ends.

**Test.** `TestSourceThatHadStoppedAtTheBackupListsWhenItIsBack` in `internal/leases/control`.
