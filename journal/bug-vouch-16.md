# vouch-16: open

**Found by** a tester, as vouch-16, in checking the fix of backup-2.

**Showed.** After a restore of a backup with only imports, a source that comes over without `cluster_id` leaves the previous tenant final, with no notice (wrong answer).

**Cause,** from the tester's reading. `core.leases` ends `Deferred` only on `Relist`.

**Tried.** Nothing: time ran out. The next step: end it also on `listed`, or on a source's event from before the restore. That may widen vouch-18.

**Test.** `test/known/vouch/imports-kept-beside-source.py`, expected to fail.
