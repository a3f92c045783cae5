# wardens-10: a backup to a symbolic link replaced the link

**Found by** a tester, as wardens-10.

**Showed.** `leasemap backup east.tar`, where that linked to a file on another disk, exited with 0. The other file kept its old backup.

**Cause.** The check followed the link, and the rename did not.

**Fix.** `Save` follows links first, also to a target that does not exist yet.

**Test.** `TestABackupToALinkReplacesItsTarget` in `internal/node/backup`.
