# gaps-2: a restart's marks outlived a retirement and a `Close`

**Found by** a tester, as gaps-2 and gaps-7, in the fix of [spools-3](spools-3.md).

**Showed.** Retiring a sender between its restart and its `List` ended its plain leases. A job that had run twice no longer stood behind its own.

**Cause.** A fresh run was marked as if a restore had lost its events.

**Fix.** The state says that it is stale only for a restart. A retirement then ends only what it always does, and `last` clears the mark.

**Cost.** A program that never lists holds settling again when it comes back from a retirement.

**Test.** `TestAfterARestartARetirementLeavesPlainLeases` and `TestAfterARestartAJobThatClosesStandsBehindItsLeases` in `internal/leases/control`.
