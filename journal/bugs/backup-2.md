# backup-2: a source that had ended at the backup listed in vain

**Found by** a tester, as backup-2.

**Showed.** A sender sent `last`, the backup was taken, and it came back and released a lease. After the restore its listing left the lease out, and the previous tenant became final.

**Cause.** Only sources at work were made stale, and a listing counts only for a stale one.

**Fix.** A restore marks each stopped source as `Unlisted`. Its next request makes it stale, so it gets `must_list` and its listing ends what it leaves out. It may instead end again with `last`: a job that never lists would otherwise hold settling for ever.

**Then.** A lease from an import still held if a live source's tenant came and went at its address in the time that the restore lost, and so did a route. No rule can end just that lease: the restored cluster gets the same backup and the same requests whether or not the tenant existed. A warning was tried first, and left the wrong owner final.

**Second fix.** Each lease and route that no awaited source's listing decides gets a rival from the backup's `settled_before` on (`lease/unvouched.go`), so it gives no owner or backend. Sending it again ends the rival. A backup with only imports is spared until a source comes over from the old cluster, since a lost import is run again.

**Rejected.** Releasing such a lease: the same file could not revive it, and a range would get its flows. Withdrawing such a route: another source's that disagreed with it would hold alone.

**Cost.** Settling waits for a returned source until it lists or ends. After a restore, lease files must be imported again and routes sent by hand must be sent again, and what settles before that is unattributed or unresolved. Answers with an unattributed end warn until then.

**Test.** `TestSourceThatHadStoppedAtTheBackupListsWhenItIsBack` and those of `unvouched_test.go` in `internal/leases/control`, and `TestAnswersWarnOfLeasesThatNobodyHasSentSinceARestore` in `internal/query`.
