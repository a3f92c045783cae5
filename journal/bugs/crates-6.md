# crates-6: after the upgrade, late flows were said to be there already

**Found by** a tester of [the fix of k-41](k-41.md), as crates-6. That fix caused it.

**Showed.** A large import of 0.5.0 was run again. Its 300,000 late flows were said to count once.

**Cause.** Batches that could not be compared passed for plain repeats.

**Fix.** A finished import with flows in final windows is not sent again. Its record says how many were late.

**Cost.** The time that the command prints is the final one. An import of 0.4.1, or one that was given up, has no such record, and its report may still err so.

**Test.** `TestLateRowsAreReportedAgainThoughTheirBatchesCannotBeCompared` in `internal/tools/importer`, which fails without the fix.
