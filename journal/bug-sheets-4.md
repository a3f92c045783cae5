# sheets-4: an import that is interrupted during its second look is never checked again, and counts twice (wrong answer)

**Found by** a tester, as sheets-4.

**Showed.** A log was imported while its grown copy, with no source ports, was being checked. The latter was interrupted once its mark was placed, and its rerun counted 2,001,000 flows of 2,000,000. A gap in the fix of excerpts-13.

**Cause.** `checkedFiles` took a standing mark for proof that its file had passed, though the second look comes after the mark.

**Fix.** A file has passed only if its own sources exist. The rerun is refused, and names the mark that still holds. A file that has passed is not doubted because of such a mark.

Not taken: withdrawing the earlier attempt's mark, since that attempt may be alive and about to send.

Left: that mark holds until it is retired, and goes on standing for its file, so the new lines alone are doubted or refused.

**Cost.** None.

**Test.** `TestAMarkAloneDoesNotShowThatItsFileHasPassed`.
