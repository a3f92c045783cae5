# sheets-4: an import that is interrupted during its second look is never checked again, and counts twice (wrong answer)

**Found by** a tester, as sheets-4.

**Showed.** A log was imported while its grown copy, with no source ports, was being checked. The latter was interrupted once its mark was placed, and its rerun counted the first log's flows again. A gap in the fix of excerpts-13.

**Cause.** `checkedFiles` took a standing mark for proof that its file had passed, though the second look comes after the mark.

**Fix.** A file has passed only if its own sources exist. The rerun is refused, and names the mark that still holds. A file that has passed is not doubted because of such a mark.

Not taken: withdrawing the earlier attempt's mark, since that attempt may be alive and about to send.

Left: that mark holds until it is retired, and goes on standing for its file, so the new lines alone are doubted or refused.

**Cost.** An import that stops between its mark and its own sources is checked anew, and may doubt a file that came meanwhile, as in sheets-8.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Before the fix, 1,001,000 flows of 1,000,000 counted. After it, the rerun was refused and the first log's 1,000 stood.

**Test.** `TestAMarkAloneDoesNotShowThatItsFileHasPassed`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.
