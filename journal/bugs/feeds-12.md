# feeds-12: the head of an unsorted log counted again

**Found by** a tester, as feeds-12.

**Showed.** 2 of 6 heads passed.

**Cause.** A mark's samples are by time, and a head may have none of them.

**Fix.** None of its own: the check for excerpts, which came after the tester's commit, refuses all six.

**Test.** `TestNoExcerptOfAnImportedFileCountsAgain`.
