# twins-6: a log that was rotated on the minute was refused

**Found by** a tester of the fix of [loads-known-rounded](loads-known-rounded.md), as twins-6. That fix caused it.

**Showed.** Its one row at :00 "had the same time" as rows of the minute before.

**Cause.** A unit of a minute was inferred from one instant of one piece.

**Fix.** A unit is a whole file's, and a minute needs two different times.

**Cost.** None.

**Test.** `TestALogThatIsRotatedOnTheMinuteHasNoRoundedTimes` in `internal/tools/importer`.
