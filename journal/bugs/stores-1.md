# stores-1: one source's listing removed another's routes

**Found by** a tester, as stores-1.

**Showed.** Two agents leased one gateway, each with a route. After a restore, or one lost `--dir`, the second to list ended the first one's route.

**Cause.** `Table.Doubt` took every route of a middlebox that the source had leased for that source's own.

**Fix.** Routes name their source (bugs/backup-6.md).

**Cost.** The guess remains for routes that 0.4.0 stored. An upgraded agent sends its own again.

**Test.** `TestListingsAfterARestoreDoNotUndoEachOther` in `internal/leases/control`.

**Since 0.5.0** [a listing ends no route that lacks a source](../claims.md#three-guesses-that-went-with-it), unless it claims the same one.
