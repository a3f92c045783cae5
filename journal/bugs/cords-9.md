# cords-9: a log that had lost its first rows counted twice under `--distinct`

**Found by** a tester, as cords-9.

**Showed.** Rows 0 to 99 and then 10 to 109 at one path gave 200 flows for 110 calls.

**Cause.** `checkReadAgain` needed an equal start, or times wholly inside.

**Fix.** An import [records its ends](loads-known-two-feeds.md), now also without source ports, as two rows in a row with different times. A new file at its path that has either pair is refused. A limit on the overlap was rejected, since a log that dates rows by their start overlaps its successor by any time.

**Cost.** Imports of 0.5.0 have no ends until a command names them. A successor with no ports and out of order may have the pair by chance, and then needs the file before it.

**Test.** `TestALogThatHasLostItsFirstRowsIsNotDistinctButItsSuccessorIs` in `internal/tools/importer`.
