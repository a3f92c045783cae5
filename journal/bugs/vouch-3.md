# vouch-3: a restore trusted some imports and not others

**Found by** a tester, as vouch-3, in checking the fix of backup-2.

**Showed.** 0.4.0's backup of imports alone loses its leases until they are imported again, if the rows name a `source` (unattributed, with a notice). The script needs 0.4.0 in `LEASEMAP_OLD`.

**Cause,** from the tester's reading. 0.4.0's import ends that source with progress, so `isLive` takes it for a job.

**Tried.** Looking for a way to tell the two apart. 0.4.0's import sends a named source's rows with `last` and no `complete_before`. A job
that sends its events with `last` leaves the same state, beside any import. If that job ran in the lost time, trusting the backup would make
a previous tenant final. So the leases stay unattributed, with a notice, until the files are imported again.

**Closed** with [claims](../claims.md#three-guesses-that-went-with-it).

**Test.** `TestRestoredImportsCountOnceTheyAreSentAgainWhoeverComesLater` in `internal/leases/control`.
