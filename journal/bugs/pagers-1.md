# pagers-1: one comparison with many sure changes killed a node

**Found by** a tester, as pagers-1. It came with the fix for [bursts](old-12.md), and was never released.

**Showed.** With 40,000 changed pairs over 30 minutes, a node of 2 GiB ran out of memory.

**Cause.** The series of all sure changes were read at once, outside the question's allowance.

**Fix.** They are read in up to 16 rounds of a quarter of the largest series, one after the other. Changes beyond those, the smallest, are doubtful.

**Cost.** A comparison of 30 minutes has at most about 11,600 sure rises and falls.

**Test.** `TestManySureChangesAreCheckedInRoundsOfBoundedSize` in `internal/query`, which fails without the fix.
