# vouch-18: open

**Found by** a tester, as vouch-18, in checking the fix of backup-2.

**Showed.** After a restore of a backup with only imports, a new source's `relist` ends their leases, however much later (unattributed, with a notice).

**Cause,** from the tester's reading. `Deferred` never expires, and any first `Relist` counts as coming over.

**Tried.** Nothing: time ran out. The next step: compare the source's `cluster_id` with the backup's.

**Test.** `test/known/vouch/stranger-ends-imports.py`, expected to fail.
