# twins-1: a growing log's first second counted twice under `--distinct`

**Found by** a tester of the fix of [loads-known-equal-start](loads-known-equal-start.md), as twins-1. That fix caused it.

**Showed.** 5 flows were final as 8.

**Cause.** A match with an import of one second was forgotten, and the flag then called all rows new.

**Fix.** Such a match counts in the very file that was imported, which is known by its machine, inode and time of birth. Any other is refused under `--distinct` too, unless the command has that file. A first fix went by the path, so a rotated log's successor that began with the same rows lost them.

**Cost.** A log of one second that is replaced by a longer copy, or that 0.5.0 imported, needs `--skip-covered` once.

**Test.** `TestALogMayGrowAtItsPathFromOneSecondByEqualRows` and `TestALogsSuccessorAtItsPathDoesNotPassForGrown` in `internal/tools/importer`.

**Left.** A log that is truncated in place within its only second, and written again with the same rows and more, has the bytes and the inode of one that was appended to. No rule can tell those two histories apart.

**Refusing it was weighed.** The command could ask for `--skip-covered` whenever a log of one second has grown. But a quiet log with no source ports has one row after each rotation, so a job that imports it every minute would be stopped daily. The loss takes an import, a truncation and an equal row, all within one second of the log's clock.

**Refusing it was then tried,** by letting no inode vouch for such a log. The script passed. `TestALogMayGrowAtItsPathFromOneSecondByEqualRows` and `TestAGrowingLogCountsOnceThroughInterruptionsExpiryAndRestores` failed, since logs that had only grown were refused. The first gives the command the script's history in all that a file shows, so no rule passes both. It was undone. A command that has the rotated copy too, as the manual's does, loses nothing.
