# loads-known-equal-start: a new log passed for an earlier one that had grown

**Found by** a reading, and shown by a tester as loads-known-equal-start.

**Showed.** 5 calls counted as 3.

**Cause.** A few rows of one whole second with no source ports are easily the first rows of the next log too.

**Fix.** From [the work that was set aside](../set-aside.md): such an import identifies no longer file, so that is refused without a flag. Of several imports that a file begins with, the longest counts. A least number of rows was rejected as a guess, and the path because a rotated log keeps it.

**Cost.** A log that really has grown from one such second needs `--skip-covered`.

**Test.** `TestALogThatBeginsWithTheFewRowsOfOneSecondNeedsTheUsersWord` and `TestAGrownLogIsKnownByTheLongestImportThatItBeginsWith` in `internal/tools/importer`.
