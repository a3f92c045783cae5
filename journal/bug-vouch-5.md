# vouch-5: open

**Found by** a tester, as vouch-5, in checking the fix of backup-2.

**Showed.** After a restore, a renewed term that was unsettled in the backup does not come back when its files are imported again (unattributed).

**Cause,** from the tester's reading. Rivals hide the stand-in from `findRenewalsOf`, so its acquire is never sent again.

**Tried.** Nothing: time ran out. The next step: let the importer see past rivals.

**Test.** `test/known/vouch/renewal-after-restore.py`, expected to fail.
