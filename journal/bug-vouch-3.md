# vouch-3: open

**Found by** a tester, as vouch-3, in checking the fix of backup-2.

**Showed.** 0.4.0's backup of imports alone loses its leases until they are imported again, if the rows name a `source` (unattributed, with a notice). The script needs 0.4.0 in `LEASEMAP_OLD`.

**Cause,** from the tester's reading. 0.4.0's import ends that source with progress, so `isLive` takes it for a job.

**Tried.** Nothing: time ran out. The next step: tell such a source from a job that has ended, if the backup allows.

**Test.** `test/known/vouch/old-backup-of-imports.py`, expected to fail.
