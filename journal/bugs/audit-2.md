# audit-2: a backup's `unready` lasted until a later one that was listed

**Found by** a tester, as audit-2.

**Showed.** A service was unready at the backup, recovered, and failed again before the restore. Its outage was dated from the first time.

**Cause.** A listing ended only a source's last word, which by then was the listed one.

**Fix.** After a restore, the last word that is not listed ends at the source's progress too.

**Cost.** None.

**Test.** `TestAnOutageOfBeforeABackupEndsThoughTheListingHasALaterOne` in `internal/leases/control`.
