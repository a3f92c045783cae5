# twins-1: a growing log's first second counted twice under `--distinct`

**Found by** a tester of the fix of [loads-known-equal-start](bug-loads-known-equal-start.md), as twins-1. That fix caused it.

**Showed.** 5 flows were final as 8. With no flag, every later run was refused.

**Cause.** A match with an import of one second was forgotten, and the flag then called all rows new.

**Fix.** Such a match counts at the import's own path, unless the command has that import as another file. Elsewhere it is refused under `--distinct` too, unless the command has that file.

**Cost.** A log that is rotated within its only second, and whose successor begins with the same rows, passes for grown unless both files are given.

**Test.** `TestALogMayGrowAtItsPathFromOneSecondByEqualRows` in `internal/tools/importer`.
