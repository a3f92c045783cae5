# tapes-6: nothing ended a term as it began

**Found by** a tester, as tapes-6 and tapes-9.

**Showed.** A term from after its source's progress outlived a listing that left it out, and a retirement. An imported one kept its rival after a restore, though it was imported again.

**Cause.** Each was ended with a release at its own start, which a term ignores.

**Fix.** Such a release is 1 ns later. A listing still spares the terms that have begun and run out since the progress.

**Cost.** The term, or its rival, keeps its first nanosecond.

**Test.** `TestATermFromAfterTheProgressIsEndedAsAnyLeaseIs` and `TestATermThatIsImportedAgainAfterARestoreHolds` in `internal/leases/control`.
