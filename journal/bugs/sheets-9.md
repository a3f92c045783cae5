# sheets-9: imports that start together still count twice if each file is imported by two (wrong answer)

**Found by** a tester, as sheets-9.

**Showed.** Two imports of a log with no source ports and two of it grown started together. Now and then, both files counted. A gap in the fix of excerpts-13.

**Cause.** As sheets-4: the twin's standing mark made the file count as checked.

**Fix.** As sheets-4. A twin that is refused while the other's mark stands says that the import is unfinished.

**Cost.** None.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Before the fix, both files were taken in 8 rounds of 60. After it, in none of 60.

**Test.** `TestAMarkAloneDoesNotShowThatItsFileHasPassed`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
