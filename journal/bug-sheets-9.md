# sheets-9: imports that start together still count twice if each file is imported by two (wrong answer)

**Found by** a tester, as sheets-9.

**Showed.** Two imports of a log with no source ports and two of it grown started together. In about one round of 30, both files counted. A gap in the fix of excerpts-13.

**Cause.** As sheets-4: the twin's standing mark made the file count as checked.

**Fix.** As sheets-4. A twin that is refused while the other's mark stands says that the import is unfinished.

**Cost.** None.

**Test.** `TestAMarkAloneDoesNotShowThatItsFileHasPassed`.
