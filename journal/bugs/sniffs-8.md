# sniffs-8: a log that had only grown was refused as lacking its held rows

**Found by** a tester, as sniffs-8.

**Showed.** A late row of a connection that recurs changed which earlier rows were one call. The grown log was told to give the file that it had given.

**Cause.** A held record knows its file by a sum of its records, which include their marks as witnesses.

**Fix.** If the sum differs, the rows are folded again as they were when the file had that length. Summing the rows as read was not built, since the records that 0.6.0 has left would not match.

**Cost.** One more pass over a file that does not match.

**Test.** `TestALogThatHasGrownIsKnownThoughItsRowsAreGroupedOtherwise` in `internal/tools/importer`, and its script.
