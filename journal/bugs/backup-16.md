# backup-16: a route that its source left out stayed in force

**Found by** a tester, as backup-16.

**Showed.** An import leased a gateway, and a live source routed it. The source removed the route after the backup, and after the restore the former backend was a final callee.

**Cause.** The guess of bugs/backup-6.md, wrong the other way.

**Fix.** As there. The route ends at its source's progress in the backup.

**Cost.** None. A route that 0.4.0 stored is still subject to the guess until its source has sent it again.

**Test.** `TestListingEndsItsOwnRoutesWhoeverLeasesTheGateway` in `internal/leases/control`.

**The original script is wrong,** as a second tester confirmed. It needs an ended source's gateway lease to hold, which backup-2 forbids, and the cluster can't tell the two apart. It gets `(unattributed)`, not the former backend. The corrected copy is sound.

**Since 0.5.0** [a listing ends no route that lacks a source](../claims.md#three-guesses-that-went-with-it), unless it claims the same one.
