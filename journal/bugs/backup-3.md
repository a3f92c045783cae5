# backup-3: a lower retention deleted history without `--yes`

**Found by** a tester, as backup-3.

**Showed.** `settings set retention 1d` exited 0 and deleted 1,000 late flows and an ended lease of five days before. With over 4,320 spans of watched time, it deleted four days of final windows the same way.

**Cause.** What would go was judged by the record of watched time alone. That lacks late flows and leases, and forgets its oldest spans.

**Fix.** The node asks what is stored. Each shard lists its hours, from a replica that has all flows acknowledged before the command. The lease table gives its oldest ended lease. If any of them can't say within 4 s, the change needs `--yes`. `fine-retention` is judged the same way. An order whose ticket said that nothing would go is judged again as it arrives.

**Cost.** Lowering one of these settings waits for the shards' next step, and may read two files of the lease archive. Two guesses err towards asking for `--yes`: an archived lease counts if it began before the new start, and windows that are packed on disk count for every hour that they span. Questions and parts are now version 6.

**Test.** `TestLoweringRetentionNeedsAYesForWhatNoProbeWatched` in `internal/node`, and `TestOldestEndedIsTheSameInMemoryAndInTheArchive` in `lease`.
