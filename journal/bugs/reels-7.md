# reels-7: a log on whole seconds by chance was taken for rounded

**Found by** a tester of [the fix of nets-8](nets-8.md), as reels-7. That fix caused it.

**Showed.** A log's only row fell on a whole second, and the next file, with a later row of that second, was refused.

**Cause.** Precision was judged by an import's first and last times alone.

**Fix.** An origin says whether any time in its file has a fraction. A file of one row can't show that, but its origin has that row's hash, so the next file is refused only if one of its rows may have been rounded to that one.

**Rejected.** Going by how the file wrote its times. Exports write rounded times as `.000`, and exact ones with no fraction.

**Cost.** A pass over a file that shares a second with an import of one row. Two or more rows that are all on whole seconds still pass for rounded, and so does one in a network.

**Test.** `TestALogThatEndsOnAWholeSecondByChanceIsNotTakenForRounded` in `internal/tools/importer`, which fails without the fix.
