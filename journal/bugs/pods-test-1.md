# pods-test-1: a test planted a wrong name that was sometimes right

**Found by** CI, in `TestPodsTruthIsThatOfTheirLeasesAndAWrongNameIsNoticed`. It failed 4 of 150 runs.

**Cause.** It renamed the caller of whichever edge a map's order put first, and that edge sometimes had the new name already.

**Fix.** From [the work that was set aside](../set-aside.md): it renames every edge in turn, each to a name that differs from its own.

**Cost.** None.

**Test.** That one.
