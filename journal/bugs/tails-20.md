# tails-20: a log in a closed directory was ignored in silence

**Found by** a tester, as tails-20.

**Showed.** 100 of 200 requests counted, with no notice.

**Cause.** `filepath.Glob` hides errors.

**Fix.** The reader walks each pattern itself, and is blind after any error but absence.

**Test.** `TestPathThatCannotBeSearchedIsNotTakenForAbsent` in `agent/internal/logs`.
